/* Repeats one change of position for seeks-during-moves.py, and prints "RESULT TIME_SECONDS DETAILS". Arguments: BOOTSTRAP TOPIC OPERATION */
#include <librdkafka/rdkafka.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
  const char *operation = arguments[3];
  char error_text[512];
  rd_kafka_conf_t *config = rd_kafka_conf_new();
  rd_kafka_conf_set(config, "bootstrap.servers", arguments[1], error_text, sizeof error_text);
  rd_kafka_conf_set(config, "group.id", "seekers", error_text, sizeof error_text);
  rd_kafka_conf_set(config, "enable.auto.commit", "false", error_text, sizeof error_text);
  if (getenv("RDKAFKA_DEBUG")) rd_kafka_conf_set(config, "debug", getenv("RDKAFKA_DEBUG"), error_text, sizeof error_text);
  rd_kafka_t *consumer = rd_kafka_new(RD_KAFKA_CONSUMER, config, error_text, sizeof error_text);
  rd_kafka_poll_set_consumer(consumer);
  setlinebuf(stdout);
  srand(getpid());
  for (long round_index = 0, expected_offset = 0;; round_index++) {
    rd_kafka_topic_partition_list_t *partitions = rd_kafka_topic_partition_list_new(1);
    rd_kafka_topic_partition_t *partition = rd_kafka_topic_partition_list_add(partitions, arguments[2], 0);
    rd_kafka_resp_err_t error;
    if (round_index && !strcmp(operation, "pause")) {
      error = rd_kafka_pause_partitions(consumer, partitions);
      usleep(rand() % 700000);
      error = error ?: rd_kafka_resume_partitions(consumer, partitions);
    } else {
      expected_offset = strstr(operation, "beginning") ? 0 : 1 + rand() % 500;
      partition->offset = expected_offset ?: RD_KAFKA_OFFSET_BEGINNING;
      error = round_index && strstr(operation, "seek") ? rd_kafka_error_code(rd_kafka_seek_partitions(consumer, partitions, 10000)) : rd_kafka_assign(consumer, partitions);
    }
    error = error ?: partition->err;
    rd_kafka_topic_partition_list_destroy(partitions);
    rd_kafka_message_t *message = NULL;
    for (time_t deadline = time(NULL) + 20; !error && !message && time(NULL) < deadline;) {
      if ((message = rd_kafka_consumer_poll(consumer, 100)) && message->err) {
        fprintf(stderr, "Consumer error: %s\n", rd_kafka_message_errstr(message));
        rd_kafka_message_destroy(message);
        message = NULL;
      }
    }
    printf("%s %ld expected_offset=%ld offset=%ld\n", error ? rd_kafka_err2name(error) : !message ? "STALLED" : message->offset == expected_offset ? "OK" : "WRONG_OFFSET",
           time(NULL), expected_offset, message ? message->offset : -1);
    if (message) {
      expected_offset = message->offset + 1;
      rd_kafka_message_destroy(message);
    }
    usleep(rand() % 200000);
  }
}
