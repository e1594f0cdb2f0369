// Starts a send() of 10 records at intervals, and prints each acknowledged call's index. Arguments: BOOTSTRAP TOPIC JSON_OPTIONS.
// Every topicIntervalMs, it also sends one record to the next of 100 other topics. Unknown options go to the producer.
const { setTimeout: sleep } = require('node:timers/promises');
const { Kafka } = require('kafkajs');

const [bootstrap, topic, optionsText] = process.argv.slice(2);
const { acks, topicIntervalMs, hasKeys = true, intervalMs = 5, durationSeconds = 20, ...options } = JSON.parse(optionsText);

async function sendRecords() {
  const logCreator = () => (entry) => console.error(JSON.stringify(entry.log));
  const producer = new Kafka({ brokers: [bootstrap], logCreator }).producer(options);
  await producer.connect();
  const createMessages = (callIndex) => Array.from({ length: 10 }, (_, index) => ({ key: hasKeys ? `key-${index}` : null, value: `${callIndex}:${index}` }));
  const reportFailure = (error) => console.error('FAILED', error.message);
  const sendCall = (callIndex) => producer.send({ topic, acks, messages: createMessages(callIndex) }).then(() => console.log(callIndex), reportFailure);
  await sendCall(0);
  let topicCount = 0;
  if (topicIntervalMs) {
    setInterval(() => producer.send({ topic: `other-${topicCount++ % 100}`, messages: [{ value: 'other' }] }).catch(reportFailure), topicIntervalMs);
  }
  const calls = [];
  for (const deadlineMs = Date.now() + 1000 * durationSeconds; Date.now() < deadlineMs; await sleep(intervalMs)) {
    calls.push(sendCall(calls.length + 1));
  }
  await Promise.all(calls);
  await producer.disconnect();
}

sendRecords().then(() => process.exit(0));
