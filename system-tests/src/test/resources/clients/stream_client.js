// A client program for HomeBrokerTest, on KafkaJS or @platformatic/kafka. StreamClient states the contract.
const { once } = require('node:events');
const { setTimeout: sleep } = require('node:timers/promises');

const RECORDS_PER_CALL = 10;
const CALL_INTERVAL_MS = 20;
const [variant, bootstrap, topic] = process.argv.slice(2);

async function connectKafkaJs() {
  const { Kafka, Partitioners, logLevel } = require('kafkajs');
  const logCreator = () => (entry) => console.error(JSON.stringify(entry.log));
  const kafka = new Kafka({ clientId: 'stream', brokers: [bootstrap], logLevel: logLevel.WARN, logCreator });
  const consumer = kafka.consumer({ groupId: topic });
  const fetched = new Promise((resolve) => consumer.on(consumer.events.FETCH, resolve));
  await consumer.connect();
  await consumer.subscribe({ topic });
  await consumer.run({ eachMessage: async ({ message }) => console.log(`received ${message.value}`) });
  await fetched;
  const idempotent = variant === 'KAFKAJS_IDEMPOTENT';
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner, idempotent });
  await producer.connect();
  const acks = variant === 'KAFKAJS_WITHOUT_ACKS' ? 0 : -1;
  const createMessage = (value) => ({ key: value % 2 === 0 ? value : null, value });
  return (values) => producer.send({ topic, acks, messages: values.map(createMessage) });
}

async function connectPlatformatic() {
  const { Consumer, Producer } = require('@platformatic/kafka');
  const options = { clientId: 'stream', bootstrapBrokers: [bootstrap] };
  const stream = await new Consumer({ ...options, groupId: topic }).consume({ topics: [topic] });
  stream.on('data', (message) => console.log(`received ${message.value}`));
  stream.on('error', console.error);
  await once(stream, 'fetch');
  const producer = new Producer(options);
  return (values) => producer.send({ messages: values.map((value) => ({ topic, value: Buffer.from(value) })) });
}

async function runClient() {
  const sendValues = await (variant === 'PLATFORMATIC' ? connectPlatformatic() : connectKafkaJs());
  let stopped = false;
  process.stdin.once('data', () => (stopped = true));
  for (let nextValue = 0; !stopped; await sleep(CALL_INTERVAL_MS)) {
    const values = Array.from({ length: RECORDS_PER_CALL }, () => `${nextValue++}`);
    const outcome = await sendValues(values).then(() => 'acknowledged', (error) => (console.error(error), 'failed'));
    values.forEach((value) => console.log(outcome, value));
  }
  console.log('stopped');
}

runClient();
