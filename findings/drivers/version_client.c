/* The librdkafka clients of version-matrix.py, which states the contract. Arguments: BOOTSTRAP TOPIC STOP_FILE INTERVAL_MS ROLE */
#include <librdkafka/rdkafka.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

static const char *bootstrap, *topic, *stop_file, *role;
static char error_text[512], group[256];

static long get_time_ms(void) {
  struct timeval now;
  gettimeofday(&now, NULL);
  return now.tv_sec * 1000 + now.tv_usec / 1000;
}

#define PRINT_EVENT(kind, format, ...) printf(kind " %s %ld " format "\n", role, get_time_ms(), __VA_ARGS__)

static int has_role(const char *prefix) { return !strncmp(role, prefix, strlen(prefix)); }

static void set_property(rd_kafka_conf_t *config, const char *name, const char *value) {
  if (rd_kafka_conf_set(config, name, value, error_text, sizeof error_text)) {
    PRINT_EVENT("FATAL", "%s", error_text);
    exit(1);
  }
}

static rd_kafka_conf_t *create_config(void) {
  rd_kafka_conf_t *config = rd_kafka_conf_new();
  set_property(config, "bootstrap.servers", bootstrap);
  if (getenv("RDKAFKA_DEBUG")) set_property(config, "debug", getenv("RDKAFKA_DEBUG"));
  return config;
}

/* Returns whether to repeat the call, and exits after any other error. */
static int check_error(rd_kafka_error_t *error) {
  if (!error) return 0;
  if (rd_kafka_error_is_retriable(error)) {
    PRINT_EVENT("ERROR", "retriable: %s", rd_kafka_error_string(error));
    return 1;
  }
  PRINT_EVENT("FATAL", "requires_abort=%d %s", rd_kafka_error_txn_requires_abort(error), rd_kafka_error_string(error));
  exit(1);
}

static void report_delivery(rd_kafka_t *producer, const rd_kafka_message_t *message, void *opaque) {
  if (message->err) PRINT_EVENT("ERROR", "%s", rd_kafka_err2name(message->err));
  else if (!has_role("copier"))
    PRINT_EVENT("ACK", "%.*s %d %ld %ld", (int)message->len, (char *)message->payload, message->partition, message->offset, (long)message->_private);
}

static rd_kafka_t *create_producer(int transactional) {
  rd_kafka_conf_t *config = create_config();
  if (!has_role("default")) set_property(config, "enable.idempotence", "true");
  if (transactional) set_property(config, "transactional.id", group);
  rd_kafka_conf_set_dr_msg_cb(config, report_delivery);
  rd_kafka_t *producer = rd_kafka_new(RD_KAFKA_PRODUCER, config, error_text, sizeof error_text);
  while (transactional && check_error(rd_kafka_init_transactions(producer, -1))) {}
  return producer;
}

static void produce_records(int interval_ms) {
  int transactional = has_role("transactional");
  rd_kafka_t *producer = create_producer(transactional);
  for (int call_index = 0; access(stop_file, F_OK); call_index++) {
    long start_time_ms = get_time_ms();
    if (transactional) check_error(rd_kafka_begin_transaction(producer));
    for (int index = 0; index < 10; index++) {
      char value[64];
      size_t length = sprintf(value, "%s:%d", role, call_index * 10 + index);
      rd_kafka_resp_err_t error = rd_kafka_producev(producer, RD_KAFKA_V_TOPIC(topic), RD_KAFKA_V_VALUE(value, length),
          RD_KAFKA_V_KEY((index % 2 ? NULL : value), (index % 2 ? 0 : length)), RD_KAFKA_V_MSGFLAGS(RD_KAFKA_MSG_F_COPY),
          RD_KAFKA_V_OPAQUE((void *)start_time_ms), RD_KAFKA_V_END);
      if (error) PRINT_EVENT("ERROR", "%s", rd_kafka_err2name(error));
    }
    if (transactional) {
      rd_kafka_flush(producer, -1);
      while (check_error(call_index % 5 == 4 ? rd_kafka_abort_transaction(producer, -1) : rd_kafka_commit_transaction(producer, -1))) {}
      PRINT_EVENT("END", "%d %ld", call_index, start_time_ms);
    }
    for (long end_time_ms = get_time_ms() + interval_ms; get_time_ms() < end_time_ms;) rd_kafka_poll(producer, 20);
  }
  rd_kafka_flush(producer, -1);
  PRINT_EVENT("STOP", "%d", 0);
}

static void consume_records(int temporary) {
  rd_kafka_t *producer = has_role("copier") ? create_producer(1) : NULL;
  rd_kafka_conf_t *config = create_config();
  char copy_topic[256];
  sprintf(copy_topic, "%s-copy", topic);
  set_property(config, "group.id", group);
  set_property(config, "auto.offset.reset", "earliest");
  if (producer) set_property(config, "enable.auto.commit", "false");
  if (has_role("cooperative")) set_property(config, "partition.assignment.strategy", "cooperative-sticky");
  if (has_role("kip848")) set_property(config, "group.protocol", "consumer");
  rd_kafka_t *consumer = rd_kafka_new(RD_KAFKA_CONSUMER, config, error_text, sizeof error_text);
  rd_kafka_poll_set_consumer(consumer);
  rd_kafka_topic_partition_list_t *topics = rd_kafka_topic_partition_list_new(1);
  rd_kafka_topic_partition_list_add(topics, topic, -1);
  rd_kafka_subscribe(consumer, topics);
  for (long end_time_ms = get_time_ms() + 9000; !temporary || get_time_ms() < end_time_ms;) {
    rd_kafka_topic_partition_list_t *offsets = rd_kafka_topic_partition_list_new(1);
    for (rd_kafka_message_t *message; (message = rd_kafka_consumer_poll(consumer, offsets->cnt ? 0 : 300)); rd_kafka_message_destroy(message)) {
      if (message->err) {
        PRINT_EVENT("ERROR", "%s", rd_kafka_message_errstr(message));
        continue;
      }
      PRINT_EVENT("READ", "%.*s %d %ld", (int)message->len, (char *)message->payload, message->partition, message->offset);
      if (producer && !offsets->cnt) check_error(rd_kafka_begin_transaction(producer));
      rd_kafka_topic_partition_t *entry = rd_kafka_topic_partition_list_find(offsets, topic, message->partition);
      (entry ? entry : rd_kafka_topic_partition_list_add(offsets, topic, message->partition))->offset = message->offset + 1;
      if (producer && rd_kafka_producev(producer, RD_KAFKA_V_TOPIC(copy_topic), RD_KAFKA_V_VALUE(message->payload, message->len),
              RD_KAFKA_V_KEY(message->key, message->key_len), RD_KAFKA_V_MSGFLAGS(RD_KAFKA_MSG_F_COPY), RD_KAFKA_V_END))
        PRINT_EVENT("ERROR", "rd_kafka_producev failed for offset=%ld", message->offset);
    }
    if (producer && offsets->cnt) {
      long start_time_ms = get_time_ms();
      rd_kafka_consumer_group_metadata_t *metadata = rd_kafka_consumer_group_metadata(consumer);
      while (check_error(rd_kafka_send_offsets_to_transaction(producer, offsets, metadata, -1))) {}
      while (check_error(rd_kafka_commit_transaction(producer, -1))) {}
      rd_kafka_consumer_group_metadata_destroy(metadata);
      PRINT_EVENT("END", "0 %ld", start_time_ms);
      usleep(100000);
    }
    rd_kafka_topic_partition_list_destroy(offsets);
  }
  rd_kafka_consumer_close(consumer);
  rd_kafka_destroy(consumer);
}

int main(int argument_count, char **arguments) {
  bootstrap = arguments[1], topic = arguments[2], stop_file = arguments[3], role = arguments[5];
  setlinebuf(stdout);
  srand(getpid());
  fprintf(stderr, "librdkafka %s\n", rd_kafka_version_str());
  sprintf(group, "%s-%.*s", topic, (int)strcspn(role, "+"), role);
  if (has_role("default") || has_role("idempotent") || has_role("transactional")) produce_records(atoi(arguments[4]));
  else if (!strchr(role, '+')) consume_records(0);
  else
    while (access(stop_file, F_OK)) {
      usleep(2000000 + rand() % 4000000);
      consume_records(1);
    }
}
