// Usage: node record_kafkajs.js BOOTSTRAP OUTPUT_DIRECTORY. A producer and a group member with a home broker.
const { Kafka, logLevel, Partitioners } = require('kafkajs'), fs = require('fs');
const [bootstrap, directory] = process.argv.slice(2);
const output = fs.openSync(`${directory}/kafkajs.jsonl`, 'w');
const getTime = () => Number(process.hrtime.bigint() / 1000n) / 1e6;
const recordEvent = (type, actor, start, fields) => fs.writeSync(output, JSON.stringify({ type, actor, start, end: getTime(), ...fields }) + '\n');
const createClient = clientId => new Kafka({ clientId, brokers: bootstrap.split(','), logLevel: logLevel.WARN });
const sleep = ms => new Promise(resolve => setTimeout(resolve, ms));
async function produceRecords() {
  const producer = createClient('js-producer').producer({ createPartitioner: Partitioners.DefaultPartitioner, allowAutoTopicCreation: false });
  await producer.connect();
  for (let sequence = 1; !fs.existsSync(`${directory}/stop`); sequence++) {
    const id = `js:${sequence}`, start = getTime(), fields = { id, partition: `home-${sequence % 4}` };
    try {
      const [result] = await producer.send({ topic: 'home', messages: [{ key: id, value: id + '|', partition: sequence % 4 }] });
      recordEvent('extra_ack', 'js-producer', start, { ...fields, offset: result ? Number(result.baseOffset) : -2, error: null });
    } catch (error) {
      recordEvent('extra_ack', 'js-producer', start, { ...fields, offset: -1, error: String(error) });
    }
    await sleep(10);
  }
}
async function consumeRecords() {
  const consumer = createClient('js-consumer').consumer({ groupId: 'js', allowAutoTopicCreation: false });
  await consumer.connect();
  await consumer.subscribe({ topic: 'home', fromBeginning: true });
  await consumer.run({ eachBatch: async ({ batch }) => batch.messages.length && recordEvent('extra_read', 'js-consumer', getTime(),
    { partition: `home-${batch.partition}`, records: batch.messages.map(message => [Number(message.offset), String(message.key)]) }) });
}
produceRecords(); consumeRecords();
