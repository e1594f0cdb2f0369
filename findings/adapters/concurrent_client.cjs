// An idempotent @platformatic/kafka producer with concurrent calls, as a client of matrix/resize-and-kill.py. Arguments: CALLER_COUNT MODE BOOTSTRAP TOPIC.
const { setTimeout: sleep } = require('node:timers/promises');
const { Consumer, Producer } = require('@platformatic/kafka');

const [callerCount, mode, bootstrap, topic] = process.argv.slice(2);
const options = { clientId: 'concurrent', bootstrapBrokers: [bootstrap] };
const describeError = (error) => (error.errors?.length ? describeError(error.errors.at(-1)) : error.message);
let callCount = 0;

async function sendRecords(producer) {
  for (; ; await sleep(20 * callerCount * Math.random())) {
    const [callIndex, startTimeMs] = [callCount++, Date.now()];
    const messages = Array.from({ length: 10 }, (_, index) => ({ topic, value: Buffer.from(`${callIndex}:${index}`) }));
    const outcome = await producer.send({ messages }).then(() => 'ok', describeError);
    console.log(`${callIndex} ${startTimeMs} ${Date.now()} ${outcome}`);
  }
}

async function printRecords() {
  for await (const message of await new Consumer({ ...options, groupId: topic }).consume({ topics: [topic], mode: 'committed', fallbackMode: 'earliest' })) {
    console.log(`${message.value} ${Date.now()}`);
  }
}

if (mode === 'produce') {
  const producer = new Producer({ ...options, idempotent: true });
  for (let index = 0; index < callerCount; index++) sendRecords(producer);
} else {
  printRecords();
}
