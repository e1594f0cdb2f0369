// A group consumer with default settings that prints each value. Arguments: PACKAGE BOOTSTRAP TOPIC GROUP.
const [packageName, bootstrap, topic, groupId] = process.argv.slice(2);
const library = require(packageName);

async function runKafkaJs() {
  const logCreator = () => (entry) => console.error(JSON.stringify(entry.log).slice(0, 300));
  const consumer = new library.Kafka({ brokers: [bootstrap], logCreator }).consumer({ groupId });
  await consumer.connect();
  await consumer.subscribe({ topic });
  await consumer.run({ eachMessage: async ({ message }) => console.log(`${message.value}`) });
}

async function runPlatformatic() {
  const consumer = new library.Consumer({ clientId: 'default', bootstrapBrokers: [bootstrap], groupId });
  consumer.on('consumer:group:join', () => console.error(new Date(), 'joined'));
  for await (const message of await consumer.consume({ topics: [topic] })) {
    console.log(`${message.value}`);
  }
}

(library.Kafka ? runKafkaJs() : runPlatformatic()).catch((error) => {
  console.error(new Date(), error);
  process.exit(1);
});
