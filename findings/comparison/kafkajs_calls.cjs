// Runs one scenario and prints the outcome of each call as JSON. Arguments: BOOTSTRAP transaction|checksum [--control].
const { Kafka, logLevel } = require("../../.tools/node_modules/kafkajs");

const kafka = new Kafka({ brokers: [process.argv[2]], logLevel: logLevel.NOTHING });
const isControl = process.argv.includes("--control");
const createCall = (message, attachmentBytes) => ({ topicMessages: [
  { topic: "events", messages: [message] }, { topic: "attachments", messages: [{ value: Buffer.alloc(attachmentBytes) }] }] });

async function repeatTransaction() {
  const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1, transactionalId: "orders" });
  await producer.connect();
  const outcomes = [];
  for (const [key, attachmentBytes] of [["first", 10], ["order", isControl ? 10 : 2_000_000], ["order", 10]]) {
    const transaction = await producer.transaction();
    try {
      const results = await transaction.sendBatch(createCall({ key, value: key }, attachmentBytes));
      if (outcomes.length === 1) throw new Error("The application aborts the second transaction");
      await transaction.commit();
      outcomes.push({ key, offset: Number(results.find((result) => result.topicName === "events").baseOffset) });
    } catch (error) {
      await transaction.abort();
      outcomes.push({ key, error: error.type ?? error.name });
    }
  }
  await producer.disconnect();
  return outcomes;
}

/** Returns the payload, followed by its little-endian CRC-32C, or by its CRC-32 with --control. */
function encodeFrame(text) {
  const frame = Buffer.alloc(text.length + 4, text);
  let checksum = ~0;
  for (const byte of frame.subarray(0, text.length)) {
    checksum ^= byte;
    for (let bit = 0; bit < 8; bit++) checksum = (checksum >>> 1) ^ (checksum & 1 ? (isControl ? 0xedb88320 : 0x82f63b78) : 0);
  }
  frame.writeInt32LE(~checksum, text.length);
  return frame;
}

async function sendFrames() {
  const producer = kafka.producer({ idempotent: true });
  await producer.connect();
  const outcomes = [];
  for (const [text, attachmentBytes] of [["speed=010", 10], ["speed=055", 2_000_000], ["brake=100", 10]]) {
    outcomes.push(await producer.sendBatch(createCall({ key: "vehicle-1", value: encodeFrame(text) }, attachmentBytes)).then(
      (results) => ({ text, offset: Number(results.find((result) => result.topicName === "events").baseOffset) }),
      (error) => ({ text, error: error.type ?? error.name })));
  }
  await producer.disconnect();
  return outcomes;
}

(process.argv[3] === "transaction" ? repeatTransaction() : sendFrames()).then((outcomes) => console.log(JSON.stringify(outcomes)));
