// Makes one call of an idempotent producer for each input line "KEY [SIZE_BYTES]", and prints its outcome. Argument: BOOTSTRAP.
// The call sends KEY to the topic "events", and a record of SIZE_BYTES to the topic "attachments".
const { Kafka, logLevel } = require("../../.tools/node_modules/kafkajs");

async function sendLines() {
  const producer = new Kafka({ brokers: [process.argv[2]], logLevel: logLevel.NOTHING }).producer({ idempotent: true });
  await producer.connect();
  for await (const line of require("readline").createInterface({ input: process.stdin })) {
    const [key, sizeBytes] = line.split(" ");
    const topicMessages = [{ topic: "events", messages: [{ key, value: key }] }];
    if (sizeBytes) topicMessages.push({ topic: "attachments", messages: [{ key, value: Buffer.alloc(Number(sizeBytes)) }] });
    await producer.sendBatch({ topicMessages })
      .then(([result]) => console.log(`offset=${result.baseOffset}`), (error) => console.log(`error=${error.type ?? error.name}`));
  }
  await producer.disconnect();
}

sendLines();
