// A client program for ClientMatrixTest, on KafkaJS. ClientProgram states the contract.
const readline = require('node:readline');
const { Kafka, Partitioners, logLevel } = require('kafkajs');

const RECORDS_PER_CALL = 10;
const [mode, bootstrap, topic] = process.argv.slice(2);
const kafka = new Kafka({
  brokers: [bootstrap],
  logLevel: logLevel.WARN,
  logCreator: () => (entry) => console.error(JSON.stringify(entry.log)),
});

async function produceLines() {
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner });
  await producer.connect();
  const messages = [];
  for await (const line of readline.createInterface({ input: process.stdin })) {
    messages.push({ key: messages.length % 2 === 0 ? line : null, value: line });
    if (messages.length === RECORDS_PER_CALL) {
      await producer.send({ topic, messages: messages.splice(0) });
    }
  }
  if (messages.length > 0) {
    await producer.send({ topic, messages });
  }
  await producer.disconnect();
}

async function consumeRecords() {
  const consumer = kafka.consumer({ groupId: topic, maxWaitTimeInMs: 500 });
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run({
    eachMessage: async ({ partition, message }) =>
      console.log(`${partition} ${message.offset} ${message.value}`),
  });
}

(mode === 'produce' ? produceLines() : consumeRecords()).catch((error) => {
  console.error(error);
  process.exit(1);
});
