// Prints the offset of each record of partition 0. Arguments: LIBRARY BOOTSTRAP TOPIC START_OFFSET MAX_BYTES (0 for the default).
const [libraryName, bootstrap, topic, startOffset, maxBytesText] = process.argv.slice(2);
const library = require(libraryName === "kafkajs" ? "kafkajs" : "@platformatic/kafka");
const [brokers, groupId, maxBytes] = [bootstrap.split(","), `reader-${process.pid}`, Number(maxBytesText) || 1048576];

async function runKafkaJs() {
  const consumer = new library.Kafka({ brokers, logLevel: library.logLevel.NOTHING }).consumer({ groupId, maxBytesPerPartition: maxBytes });
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  const started = consumer.run({ eachMessage: async ({ message }) => console.log(message.offset) });
  consumer.seek({ topic, partition: 0, offset: startOffset });
  await started;
}

async function runPlatformatic() {
  const consumer = new library.Consumer({ clientId: "reader", bootstrapBrokers: brokers, groupId });
  const offsets = [{ topic, partition: 0, offset: BigInt(startOffset) }];
  for await (const message of await consumer.consume({ topics: [topic], mode: "manual", offsets, maxBytes, autocommit: false })) {
    console.log(`${message.offset}`);
  }
}

libraryName === "kafkajs" ? runKafkaJs() : runPlatformatic();
