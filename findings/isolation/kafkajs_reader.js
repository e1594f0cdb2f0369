// Arguments: BOOTSTRAP TOPIC MAX_BYTES_PER_PARTITION. Prints "offset value" of each record up to the value "end".
const { Kafka, logLevel } = require("kafkajs");

async function readTopic() {
  const consumer = new Kafka({ brokers: process.argv[2].split(","), logLevel: logLevel.NOTHING }).consumer({
    groupId: `kafkajs-${process.pid}`, maxBytesPerPartition: Number(process.argv[4]), maxWaitTimeInMs: 200 });
  await consumer.connect();
  await consumer.subscribe({ topic: process.argv[3], fromBeginning: true });
  await consumer.run({ eachMessage: async ({ message }) => {
    console.log(`${message.offset} ${message.value}`);
    if (String(message.value) === "end") process.exit(0);
  } });
}

readTopic();
