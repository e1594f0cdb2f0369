package io.tidelog.broker.security.authorization;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;

/** The rules for the APIs that act on the cluster and on configs. */
final class ClusterRules {
  private ClusterRules() {}

  static void addRules(Map<ApiKeys, Rule> rules) {

    rules.put(ApiKeys.DESCRIBE_CLUSTER, ClusterRules::describeCluster);
    requireOperation(
        rules,
        AclOperation.DESCRIBE,
        ApiKeys.DESCRIBE_ACLS,
        ApiKeys.DESCRIBE_LOG_DIRS,
        ApiKeys.DESCRIBE_QUORUM,
        ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
        ApiKeys.LIST_PARTITION_REASSIGNMENTS);
    requireOperation(
        rules,
        AclOperation.ALTER,
        ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
        ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
        ApiKeys.CREATE_ACLS,
        ApiKeys.DELETE_ACLS,
        ApiKeys.ELECT_LEADERS);
    requireOperation(
        rules,
        AclOperation.DESCRIBE_CONFIGS,
        ApiKeys.DESCRIBE_CLIENT_QUOTAS,
        ApiKeys.LIST_CONFIG_RESOURCES);
    requireOperation(rules, AclOperation.ALTER_CONFIGS, ApiKeys.ALTER_CLIENT_QUOTAS);
    rules.put(
        ApiKeys.DESCRIBE_CONFIGS,
        call ->
            call.filterItems(
                DescribeConfigsRequestData.class,
                DescribeConfigsRequestData::resources,
                item ->
                    checkConfigs(
                        call,
                        AclOperation.DESCRIBE_CONFIGS,
                        item.resourceType(),
                        item.resourceName()),
                DescribeConfigsResponseData.class,
                DescribeConfigsResponseData::results));
    rules.put(
        ApiKeys.ALTER_CONFIGS,
        call ->
            call.filterItems(
                AlterConfigsRequestData.class,
                AlterConfigsRequestData::resources,
                item ->
                    checkConfigs(
                        call, AclOperation.ALTER_CONFIGS, item.resourceType(), item.resourceName()),
                AlterConfigsResponseData.class,
                AlterConfigsResponseData::responses));
    rules.put(
        ApiKeys.INCREMENTAL_ALTER_CONFIGS,
        call ->
            call.filterItems(
                IncrementalAlterConfigsRequestData.class,
                IncrementalAlterConfigsRequestData::resources,
                item ->
                    checkConfigs(
                        call, AclOperation.ALTER_CONFIGS, item.resourceType(), item.resourceName()),
                IncrementalAlterConfigsResponseData.class,
                IncrementalAlterConfigsResponseData::responses));
  }

  private static void requireOperation(
      Map<ApiKeys, Rule> rules, AclOperation operation, ApiKeys... apiKeys) {
    for (ApiKeys apiKey : apiKeys) {
      rules.put(apiKey, call -> call.requireClusterAccess(operation).callHandler());
    }
  }

  private static Errors checkConfigs(
      AuthorizedRequest call, AclOperation operation, byte resourceType, String name) {
    return switch (ConfigResource.Type.forId(resourceType)) {
      case TOPIC -> call.checkTopic(operation, name);
      case GROUP -> call.checkAccess(operation, ResourceType.GROUP, name);
      case BROKER, BROKER_LOGGER, CLIENT_METRICS, UNKNOWN ->
          call.checkAccess(operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
    };
  }

  private static CompletableFuture<? extends ApiMessage> describeCluster(AuthorizedRequest call) {
    if (!call.getData(DescribeClusterRequestData.class).includeClusterAuthorizedOperations()) {
      return call.callHandler();
    }
    return call.editResponse(
        DescribeClusterResponseData.class,
        response ->
            response.setClusterAuthorizedOperations(
                call.access().getAllowedClusterOperations(call.request().context())));
  }
}
