// For KafkaJsMoveTest. Sends each line of its input to all topics in one call, and then prints it.
const readline = require('node:readline');
const { Kafka, Partitioners, logLevel } = require('kafkajs');

const [bootstrap, ...topics] = process.argv.slice(2);

async function produceLines() {
  const kafka = new Kafka({ brokers: [bootstrap], logLevel: logLevel.NOTHING, connectionTimeout: 30000 });
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner, retry: { retries: 10 } });
  await producer.connect();
  for await (const value of readline.createInterface({ input: process.stdin })) {
    await producer.sendBatch({ topicMessages: topics.map((topic) => ({ topic, messages: [{ value }] })) });
    console.log(value);
  }
}

produceLines();
