// The Node.js clients of resize-and-kill.py, which states the contract. Arguments: PACKAGE default|idempotent MODE BOOTSTRAP TOPIC.
const { setTimeout: sleep } = require('node:timers/promises');
const { inspect } = require('node:util');

const [packageName, variant, mode, bootstrap, topic] = process.argv.slice(2);
const library = require(packageName);
const idempotent = variant === 'idempotent';
const printValue = (value) => console.log(`${value} ${Date.now()}`);

async function produceRecords(sendMessages) {
  for (let callIndex = 0; ; callIndex++) {
    const startTimeMs = Date.now();
    const messages = Array.from({ length: 10 }, (_, index) => {
      const value = Buffer.from(`${callIndex}:${index}`);
      return { topic, value, key: index % 2 === 0 ? value : undefined };
    });
    const outcome = await sendMessages(messages).then(() => 'ok', (error) => {
      console.error(new Date(), inspect(error, { depth: 6 }));
      return JSON.stringify(error.message);
    });
    console.log(`${callIndex} ${startTimeMs} ${Date.now()} ${outcome}`);
    await sleep(20);
  }
}

async function runKafkaJs() {
  const logCreator = () => (entry) => console.error(JSON.stringify(entry.log));
  const kafka = new library.Kafka({ brokers: [bootstrap], logCreator });
  if (mode === 'produce') {
    const producer = kafka.producer({ idempotent });
    await producer.connect();
    await produceRecords((messages) => producer.send({ topic, messages }));
  }
  const consumer = kafka.consumer({ groupId: topic });
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run({ eachMessage: async ({ message }) => printValue(message.value) });
}

async function runPlatformatic() {
  const options = { clientId: 'matrix', bootstrapBrokers: [bootstrap] };
  const client = mode === 'produce' ? new library.Producer({ ...options, idempotent }) : new library.Consumer({ ...options, groupId: topic });
  client.on('client:performWithRetry:retry', (...details) => console.error(new Date(), 'retry', ...details));
  if (mode === 'produce') {
    await produceRecords((messages) => client.send({ messages }));
  }
  for await (const message of await client.consume({ topics: [topic], mode: 'committed', fallbackMode: 'earliest' })) {
    printValue(message.value);
  }
}

(library.Kafka ? runKafkaJs() : runPlatformatic()).catch((error) => {
  console.error(new Date(), inspect(error, { depth: 6 }));
  process.exit(1);
});
