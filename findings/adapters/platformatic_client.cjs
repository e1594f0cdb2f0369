// @platformatic/kafka as a client of frameworks/client-matrix.py, which describes the trace. Arguments: IGNORED_SCRIPT JSON_CONFIG_FILE NAME STOP_FILE.
const fs = require('node:fs');
const { setTimeout: sleep } = require('node:timers/promises');
const { Consumer, Producer } = require('@platformatic/kafka');

const [configFile, name, stopFile] = process.argv.slice(3);
const config = JSON.parse(fs.readFileSync(configFile));
const security = config['sasl.username'] && {
  tls: { ca: [fs.readFileSync(config['ssl.ca.location'])] },
  sasl: { mechanism: 'SCRAM-SHA-256', username: config['sasl.username'], password: config['sasl.password'] },
};
const options = { clientId: name, bootstrapBrokers: [config['bootstrap.servers']], ...security };
const isRunning = () => !fs.existsSync(stopFile);
const pickInteger = (limit) => Math.floor(Math.random() * limit);
const describeError = (error) => (error.errors?.length ? describeError(error.errors.at(-1)) : error.message);
let sessionCount = 0;

function createMessages(prefix, count) {
  return Array.from({ length: count }, (_, index) => ({ topic: 'events', partition: pickInteger(6), key: Buffer.from('key'), value: Buffer.from(`${prefix}:${index}`) }));
}

async function sendRecords(producer) {
  for (let session = `I${name}.${sessionCount++}`, index = 0; isRunning(); index++, await sleep(pickInteger(60))) {
    const messages = createMessages(`${session}:${index}`, 4);
    await producer.send({ messages }).then(
      () => messages.forEach((message) => console.log(`ACK ${message.value} ${message.partition} -1`)),
      (error) => console.log('ERROR send', describeError(error)));
  }
}

async function runTransactions() {
  const producer = new Producer({ ...options, idempotent: true, transactionalId: name });
  for (let session = `T${name}.${sessionCount++}`, index = 0; isRunning(); index++, await sleep(30)) {
    const transaction = await producer.beginTransaction();
    const messages = createMessages(`${session}:${index}`, 1 + pickInteger(8));
    await transaction.send({ messages });
    if (pickInteger(4)) {
      console.log(`COMMITTING ${session}:${index} ${messages.length}`);
      await transaction.commit();
      console.log(`COMMITTED ${session}:${index}`);
    } else {
      await transaction.abort();
      console.log(`ABORTED ${session}:${index}`);
    }
  }
}

async function readGroup() {
  const consumer = new Consumer({ ...options, groupId: name });
  try {
    for await (const message of await consumer.consume({ topics: ['events'], mode: 'committed', fallbackMode: 'earliest' })) {
      console.log(`READ ${name} ${message.partition} ${message.offset} ${message.value}`);
    }
  } finally {
    await consumer.close(true);
  }
}

async function repeatRole(runRole) {
  for (; ; await sleep(500)) {
    await runRole().catch((error) => console.log('ERROR', runRole.name, describeError(error)));
  }
}

const sharedProducer = new Producer({ ...options, idempotent: true });
for (let index = 0; index < (name.includes('concurrent') ? 8 : 1); index++) sendRecords(sharedProducer);
repeatRole(runTransactions);
repeatRole(readGroup);
