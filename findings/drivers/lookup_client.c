/* Repeats one call of librdkafka for lookups-after-move.py, and prints "TIME_SECONDS ERROR_NAME". Arguments: BOOTSTRAP TOPIC GROUP CALL */
#include <librdkafka/rdkafka.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

/* librdkafka has these from 2.3. */
#pragma weak rd_kafka_ListOffsets
#pragma weak rd_kafka_ListOffsets_result_infos
#pragma weak rd_kafka_ListOffsetsResultInfo_topic_partition

enum { TIMEOUT_MS = 3000 };
static char error_text[512];

static rd_kafka_resp_err_t call_admin(rd_kafka_t *client, const char *call, const char *group, rd_kafka_topic_partition_list_t *partitions) {
  rd_kafka_queue_t *queue = rd_kafka_queue_new(client);
  rd_kafka_AdminOptions_t *options = rd_kafka_AdminOptions_new(client, RD_KAFKA_ADMIN_OP_ANY);
  rd_kafka_AdminOptions_set_request_timeout(options, TIMEOUT_MS, error_text, sizeof error_text);
  rd_kafka_DeleteRecords_t *deletion = rd_kafka_DeleteRecords_new(partitions);
  rd_kafka_AlterConsumerGroupOffsets_t *alteration = rd_kafka_AlterConsumerGroupOffsets_new(group, partitions);
  if (!strcmp(call, "list_offsets")) rd_kafka_ListOffsets(client, partitions, options, queue);
  if (!strcmp(call, "delete_records")) rd_kafka_DeleteRecords(client, &deletion, 1, options, queue);
  if (!strcmp(call, "describe_groups")) rd_kafka_DescribeConsumerGroups(client, &group, 1, options, queue);
  if (!strcmp(call, "alter_offsets")) rd_kafka_AlterConsumerGroupOffsets(client, &alteration, 1, options, queue);
  rd_kafka_event_t *event = rd_kafka_queue_poll(queue, -1);
  rd_kafka_resp_err_t error = rd_kafka_event_error(event);
  size_t count;
  if (error) {
  } else if (!strcmp(call, "list_offsets")) {
    error = rd_kafka_ListOffsetsResultInfo_topic_partition(rd_kafka_ListOffsets_result_infos(event, &count)[0])->err;
  } else if (!strcmp(call, "delete_records")) {
    error = rd_kafka_DeleteRecords_result_offsets(event)->elems[0].err;
  } else if (!strcmp(call, "describe_groups")) {
    error = rd_kafka_error_code(rd_kafka_ConsumerGroupDescription_error(rd_kafka_DescribeConsumerGroups_result_groups(event, &count)[0]));
  } else {
    const rd_kafka_group_result_t *result = rd_kafka_AlterConsumerGroupOffsets_result_groups(event, &count)[0];
    error = rd_kafka_error_code(rd_kafka_group_result_error(result)) ?: rd_kafka_group_result_partitions(result)->elems[0].err;
  }
  rd_kafka_event_destroy(event);
  rd_kafka_queue_destroy(queue);
  return error;
}

int main(int argument_count, char **arguments) {
  const char *topic = arguments[2], *group = arguments[3], *call = arguments[4];
  int is_consumer = !strcmp(call, "watermarks") || !strcmp(call, "offsets_for_times") || !strcmp(call, "committed");
  if (!strcmp(call, "list_offsets") && !rd_kafka_ListOffsets) return 0;
  rd_kafka_conf_t *config = rd_kafka_conf_new();
  rd_kafka_conf_set(config, "bootstrap.servers", arguments[1], error_text, sizeof error_text);
  if (is_consumer) rd_kafka_conf_set(config, "group.id", group, error_text, sizeof error_text);
  rd_kafka_t *client = rd_kafka_new(is_consumer ? RD_KAFKA_CONSUMER : RD_KAFKA_PRODUCER, config, error_text, sizeof error_text);
  for (setlinebuf(stdout);; usleep(500000)) {
    rd_kafka_topic_partition_list_t *partitions = rd_kafka_topic_partition_list_new(1);
    rd_kafka_topic_partition_list_add(partitions, topic, 0)->offset = 0;
    int64_t start_offset, end_offset;
    rd_kafka_resp_err_t error = !is_consumer          ? call_admin(client, call, group, partitions)
                        : !strcmp(call, "watermarks") ? rd_kafka_query_watermark_offsets(client, topic, 0, &start_offset, &end_offset, TIMEOUT_MS)
                        : !strcmp(call, "committed")  ? rd_kafka_committed(client, partitions, TIMEOUT_MS)
                                                      : rd_kafka_offsets_for_times(client, partitions, TIMEOUT_MS);
    printf("%ld %s\n", time(NULL), rd_kafka_err2name(error ?: partitions->elems[0].err));
    rd_kafka_topic_partition_list_destroy(partitions);
    rd_kafka_poll(client, 0);
  }
}
