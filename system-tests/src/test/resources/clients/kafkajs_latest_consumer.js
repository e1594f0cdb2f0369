// Arguments: BOOTSTRAP TOPIC MAX_WAIT_MS. A default consumer that prints each value. After its first Fetch, it waits for one byte of input.
const fs = require('node:fs');
const { Kafka, logLevel } = require('kafkajs');

async function consumeRecords(bootstrap, topic, maxWaitMs) {
  const consumer = new Kafka({ brokers: [bootstrap], logLevel: logLevel.NOTHING }).consumer({ groupId: topic, maxWaitTimeInMs: Number(maxWaitMs) });
  const removeListener = consumer.on(consumer.events.FETCH, () => {
    removeListener();
    fs.writeSync(1, 'fetched\n');
    fs.readSync(0, Buffer.alloc(1));
  });
  await consumer.connect();
  await consumer.subscribe({ topic });
  await consumer.run({ eachMessage: async ({ message }) => console.log(`${message.value}`) });
}

consumeRecords(...process.argv.slice(2));
