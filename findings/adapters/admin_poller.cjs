// Repeats the queries of admin-answers.py, and prints "QUERY RESULT" or "QUERY ERROR TEXT". Arguments: PACKAGE BOOTSTRAP.
const { setTimeout: sleep } = require('node:timers/promises');
const [packageName, bootstrap] = process.argv.slice(2);
const library = require(packageName);
const sumOffsets = (offsets) => offsets.reduce((sum, offset) => sum + Number(offset), 0);
const pickGroup = () => `group-${Math.floor(Math.random() * 100)}`;
const partitions = [...Array(12).keys()];

function createKafkaJsQueries() {
  const admin = new library.Kafka({ brokers: [bootstrap], logLevel: 0 }).admin();
  const connected = admin.connect();
  return {
    groups: async () => (await connected, await admin.listGroups()).groups.length,
    committed: async () => sumOffsets((await admin.fetchOffsets({ groupId: pickGroup(), topics: ['events'] }))[0].partitions.map((entry) => entry.offset)),
    ends: async () => sumOffsets((await admin.fetchTopicOffsets('events')).map((entry) => entry.high)),
    state: async () => (await admin.describeGroups([pickGroup()])).groups[0].state,
  };
}

function createPlatformaticQueries() {
  const options = { clientId: 'poller', bootstrapBrokers: [bootstrap] };
  const admin = new library.Admin(options);
  const consumer = new library.Consumer({ ...options, groupId: 'group-1' });
  return {
    groups: async () => (await admin.listGroups()).size,
    committed: async () => sumOffsets((await consumer.listCommittedOffsets({ topics: [{ topic: 'events', partitions }] })).get('events')),
    ends: async () => sumOffsets((await consumer.listOffsets({ topics: ['events'] })).get('events')),
    state: async () => [...(await admin.describeGroups({ groups: [pickGroup()] })).values()][0].state,
  };
}

(async () => {
  for (const queries = library.Kafka ? createKafkaJsQueries() : createPlatformaticQueries(); ; await sleep(10)) {
    for (const [name, runQuery] of Object.entries(queries)) {
      console.log(name, await runQuery().catch((error) => `ERROR ${error.message.split('\n')[0]}`));
    }
  }
})();
