// Two @platformatic/kafka producers begin a transaction, and then each sends one record and commits. Prints each value whose commit succeeded.
// Arguments: BOOTSTRAP FIRST_TRANSACTIONAL_ID SECOND_TRANSACTIONAL_ID.
const { Producer } = require('@platformatic/kafka');
const [bootstrap, ...transactionalIds] = process.argv.slice(2);
const describeError = (error) => (error.errors?.length ? describeError(error.errors.at(-1)) : error.message);

(async () => {
  const instances = ['first', 'second'].map((name, index) => ({
    name,
    producer: new Producer({ clientId: name, bootstrapBrokers: [bootstrap], idempotent: true, transactionalId: transactionalIds[index] }),
  }));
  const steps = {
    begin: async (instance) => (instance.transaction = await instance.producer.beginTransaction()),
    send: ({ name, transaction }) => transaction.send({ messages: [{ topic: 'events', partition: 0, value: Buffer.from(name) }] }),
    commit: ({ name, transaction }) => transaction.commit().then(() => console.log(name)),
  };
  for (const [stepName, runStep] of Object.entries(steps)) {
    for (const instance of instances.filter((candidate) => !candidate.error)) {
      await runStep(instance).catch((error) => (instance.error = describeError(error)));
      console.error(`${instance.name} ${stepName}: producerId=${instance.producer.producerId} epoch=${instance.producer.producerEpoch} error=${instance.error}`);
    }
  }
  process.exit(0);
})();
