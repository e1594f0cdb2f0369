// A group consumer for reader-sweep.py. Arguments: PACKAGE BOOTSTRAP TOPIC GROUP MAX_PARTITION_BYTES.
const { inspect } = require('node:util');

const [packageName, bootstrap, topic, groupId, maxBytesText] = process.argv.slice(2);
const offsetReset = process.env.OFFSET_RESET ?? 'earliest';
const library = require(packageName);
const maxBytesPerPartition = Number(maxBytesText);

async function runKafkaJs() {
  const logCreator = () => (entry) => console.error(JSON.stringify(entry.log));
  const consumer = new library.Kafka({ brokers: [bootstrap], logCreator }).consumer({ groupId, maxBytesPerPartition });
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: offsetReset === 'earliest' });
  await consumer.run({ eachMessage: async ({ partition, message }) => console.log(`${partition} ${message.offset} ${message.timestamp}`) });
}

async function runPlatformatic() {
  const consumer = new library.Consumer({ clientId: 'reader', bootstrapBrokers: [bootstrap], groupId, maxBytesPerPartition });
  consumer.on('client:performWithRetry:retry', (...details) => console.error(new Date(), 'retry', ...details));
  for await (const message of await consumer.consume({ topics: [topic], mode: 'committed', fallbackMode: offsetReset })) {
    console.log(`${message.partition} ${message.offset} ${message.timestamp}`);
  }
}

(library.Kafka ? runKafkaJs() : runPlatformatic()).catch((error) => {
  console.error(new Date(), inspect(error, { depth: 6 }));
  process.exit(1);
});
