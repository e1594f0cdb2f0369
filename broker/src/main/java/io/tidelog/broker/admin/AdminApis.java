package io.tidelog.broker.admin;

import io.tidelog.broker.control.ControlSettings;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.forwarding.HomeSelector;
import io.tidelog.broker.group.GroupSettings;
import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.DynamicSettings;
import org.apache.kafka.common.protocol.ApiKeys;

/** Registers the handlers for topics, configs, placement and the cluster. */
public final class AdminApis {
  private AdminApis() {}

  public static void registerHandlers(
      ApiRegistry registry,
      Settings settings,
      GroupSettings groupSettings,
      LogAccess logAccess,
      ControllerAccess controller,
      TopicCreator creator) {
    var dynamicSettings = DynamicSettings.forBroker(settings, logAccess::getView);
    registry.setTopicCreator(
        new ApiRegistry.AutomaticTopicCreator(
            () -> dynamicSettings.getValue(ControlSettings.AUTO_CREATE_TOPICS),
            creator::createIfAbsent));
    registry.registerHandler(
        ApiKeys.FIND_COORDINATOR,
        0,
        6,
        new FindCoordinatorHandler(logAccess, creator, new HomeSelector(settings)));
    registry.registerHandler(
        ApiKeys.CREATE_TOPICS, 2, 7, new CreateTopicsHandler(controller, creator));
    registry.registerHandler(
        ApiKeys.DELETE_RECORDS, 0, 2, new DeleteRecordsHandler(logAccess, controller));

    var topics = new TopicHandlers(controller, dynamicSettings);
    registry.registerHandler(ApiKeys.DELETE_TOPICS, 1, 6, topics::deleteTopics);
    registry.registerHandler(ApiKeys.CREATE_PARTITIONS, 0, 3, topics::createPartitions);
    registry.registerHandler(
        ApiKeys.DESCRIBE_TOPIC_PARTITIONS, 0, 0, new DescribeTopicPartitionsHandler(logAccess));

    var configs = new ConfigHandlers(settings, groupSettings, logAccess, controller);
    registry.registerHandler(ApiKeys.DESCRIBE_CONFIGS, 1, 4, configs::describeConfigs);
    registry.registerHandler(ApiKeys.ALTER_CONFIGS, 0, 2, configs::alterConfigs);
    registry.registerHandler(
        ApiKeys.INCREMENTAL_ALTER_CONFIGS, 0, 1, configs::alterConfigsIncrementally);
    registry.registerHandler(ApiKeys.LIST_CONFIG_RESOURCES, 1, 1, configs::listConfigResources);

    var placement = new PlacementHandlers(logAccess, controller);
    registry.registerHandler(
        ApiKeys.ALTER_PARTITION_REASSIGNMENTS, 0, 1, placement::alterReassignments);
    registry.registerHandler(
        ApiKeys.LIST_PARTITION_REASSIGNMENTS, 0, 0, placement::listReassignments);
    registry.registerHandler(ApiKeys.ELECT_LEADERS, 0, 2, placement::electLeaders);

    var cluster =
        new ClusterHandlers(settings.getValue(NodeSettings.NODE_ID), logAccess, controller);
    registry.registerHandler(ApiKeys.DESCRIBE_CLUSTER, 0, 2, cluster::describeCluster);
    registry.registerHandler(ApiKeys.DESCRIBE_LOG_DIRS, 1, 5, cluster::describeLogDirs);
  }
}
