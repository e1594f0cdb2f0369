// Arguments: BOOTSTRAP SECONDS. Prints the offsets that a new group reads from the start of `events`.
const { Kafka } = require("kafkajs");

async function readTopic() {
  const consumer = new Kafka({ brokers: [process.argv[2]] }).consumer({ groupId: "kafkajs" });
  await consumer.connect();
  await consumer.subscribe({ topic: "events", fromBeginning: true });
  await consumer.run({ eachMessage: async ({ message }) => console.log(`offset=${message.offset}`) });
}

setTimeout(() => process.exit(0), process.argv[3] * 1000);
readTopic();
