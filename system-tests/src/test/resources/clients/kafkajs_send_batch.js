// For KafkaJsMoveTest. For each input line, each producer makes one call with RECORD_COUNT records
// for each topic, whose values are "LINE-PRODUCER-INDEX". The line is printed when all have resolved.
const readline = require('node:readline');
const { Kafka, Partitioners, logLevel } = require('kafkajs');

const RECORD_COUNT = 10;
const [bootstrap, options, ...topics] = process.argv.slice(2);
const { keyed = false, idempotent = false, producerCount = 1 } = JSON.parse(options);

async function produceLines() {
  const kafka = new Kafka({ brokers: [bootstrap], logLevel: logLevel.NOTHING, connectionTimeout: 30000 });
  const producers = Array.from({ length: producerCount }, () =>
    kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner, idempotent, retry: { retries: 10 } }));
  await Promise.all(producers.map((producer) => producer.connect()));
  for await (const line of readline.createInterface({ input: process.stdin })) {
    await Promise.all(producers.map((producer, producerIndex) => {
      const messages = Array.from({ length: RECORD_COUNT }, (_, index) =>
        ({ key: keyed ? `key-${index}` : null, value: `${line}-${producerIndex}-${index}` }));
      return producer.sendBatch({ topicMessages: topics.map((topic) => ({ topic, messages })) });
    }));
    console.log(line);
  }
}

produceLines();
