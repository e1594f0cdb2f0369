// Sends each input line to every partition of "events" in one call, and prints the failure count and the last error.
// Arguments: kafkajs|platformatic BOOTSTRAP PARTITION_COUNT.
const [library, bootstrap, partitionCount] = process.argv.slice(2);

async function createSender() {
  if (library === "platformatic") {
    const { Producer, stringSerializers } = require("@platformatic/kafka");
    const producer = new Producer({ clientId: "sender", bootstrapBrokers: [bootstrap], idempotent: true, serializers: stringSerializers });
    return (messages) => producer.send({ messages });
  }
  const { Kafka, logLevel } = require("../../.tools/node_modules/kafkajs");
  const logCreator = () => ({ log }) => console.error(log.timestamp, log.message, log.error ?? "");
  const producer = new Kafka({ brokers: [bootstrap], logLevel: logLevel.ERROR, logCreator }).producer({ idempotent: true });
  await producer.connect();
  return (messages) => producer.send({ topic: "events", messages });
}

createSender().then(async (sendMessages) => {
  for await (const key of require("readline").createInterface({ input: process.stdin })) {
    await sendMessages(Array.from({ length: partitionCount }, (_, partition) => ({ topic: "events", partition, key, value: key.padEnd(200) })))
      .then(() => console.log(0), (error) => console.log(partitionCount, error.name, error.type ?? error.message));
  }
  process.exit();
});
