// KafkaJS producers and a consumer that write traces for check_traces.py. Argument: directory.
const fs = require('fs'), zlib = require('zlib'), crypto = require('crypto');
const { Kafka, CompressionTypes, logLevel } = require('kafkajs');
const directory = process.argv[2];
const config = JSON.parse(fs.readFileSync(`${directory}/librdkafka.json`));
const createClient = clientId => new Kafka({ clientId, brokers: [config['bootstrap.servers']], logLevel: logLevel.WARN,
  retry: { retries: 20, maxRetryTime: 2000 }, ssl: config['ssl.ca.location'] && { ca: [fs.readFileSync(config['ssl.ca.location'])] } });
const sleep = ms => new Promise(resolve => setTimeout(resolve, ms));
const isStopped = role => fs.existsSync(`${directory}/stop-${role}`);
const computeChecksum = value => { const gzip = zlib.gzipSync(value, { level: 0 }); return gzip.readUInt32LE(gzip.length - 8); };
const openTrace = name => { const file = fs.openSync(`${directory}/${name}.trace`, 'w'); return line => fs.writeSync(file, line + '\n'); };

async function produceRecords(name, idempotent, compression) {
  const writeLine = openTrace(name), producer = createClient(name).producer({ idempotent });
  await producer.connect();
  for (let sequence = 0; !isStopped('producers'); await sleep(30)) {
    const startMs = Date.now();
    const messages = [0, 1, 2, 3, 4, 5].map(partition => {
      const id = `${name}:${sequence++}:-`;
      return { id, partition, key: 'k', timestamp: `${startMs}`, value: Buffer.concat([Buffer.from(id + ' '), crypto.randomBytes(200)]) };
    });
    try {
      for (const result of await producer.send({ topic: 'homed', messages, compression })) {
        const message = messages[result.partition];
        writeLine(`A homed ${result.partition} ${result.baseOffset} ${message.id} ${computeChecksum(message.value)} k ${startMs} ${startMs} ${Date.now()}`);
      }
    } catch (error) {
      writeLine(`F homed ${messages[0].id} ${error.message}`);
    }
  }
  await producer.disconnect();
}

async function consumeRecords() {
  const writeLine = openTrace('group-kafkajs-0'), consumer = createClient('reader').consumer({ groupId: 'kafkajs', maxWaitTimeInMs: 500 });
  consumer.on(consumer.events.GROUP_JOIN, () => [0, 1, 2, 3, 4, 5].forEach(partition => writeLine(`P homed ${partition} -1`)));
  await consumer.subscribe({ topic: 'homed', fromBeginning: true });
  await consumer.run({ eachMessage: async ({ partition, message }) => writeLine(
    `R homed ${partition} ${message.offset} ${message.value.toString('latin1').split(' ')[0]} ${computeChecksum(message.value)} k ${message.timestamp}`) });
  while (!isStopped('consumers')) await sleep(200);
}

Promise.all([produceRecords('plainjs', false, CompressionTypes.GZIP), produceRecords('jsidempotent', true, CompressionTypes.None), consumeRecords()])
  .then(() => process.exit(0));
