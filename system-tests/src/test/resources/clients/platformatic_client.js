// A client program for StaleMetadataTest, on @platformatic/kafka with default retries. The producer sends each
// line of its input to partitions 0 and 1 in one call, and prints the outcome. The consumer prints each value.
const readline = require('node:readline');
const { Consumer, Producer } = require('@platformatic/kafka');

const [mode, bootstrap, topic] = process.argv.slice(2);
// The long metadata age keeps a periodic refresh from hiding the stale leader.
const options = { clientId: 'test', bootstrapBrokers: [bootstrap], metadataMaxAge: 600_000 };

async function produceLines() {
  const producer = new Producer(options);
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const messages = [0, 1].map((partition) => ({ topic, partition, value: Buffer.from(line) }));
    console.log(line, await producer.send({ messages }).then(() => 'acknowledged', () => 'failed'));
  }
}

async function consumeRecords() {
  const consumer = new Consumer({ ...options, groupId: topic, maxWaitTime: 500 });
  for await (const message of await consumer.consume({ topics: [topic], mode: 'earliest' })) {
    console.log(`${message.value}`);
  }
}

(mode === 'produce' ? produceLines() : consumeRecords()).catch((error) => {
  console.error(error);
  process.exit(1);
});
