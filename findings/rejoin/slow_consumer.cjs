// Arguments: BOOTSTRAP TOPIC GROUP. Uses default settings. The handler takes 1 s for the value "slow".
const { Kafka } = require('../../.tools/node_modules/kafkajs')
const [bootstrap, topic, groupId] = process.argv.slice(2)
const consumer = new Kafka({ brokers: [bootstrap], logLevel: 0 }).consumer({ groupId })
consumer.on(consumer.events.GROUP_JOIN, () => console.log('JOIN'))
consumer.on(consumer.events.CRASH, () => console.log('CRASH'))
consumer.connect().then(() => consumer.subscribe({ topic })).then(() => consumer.run({
  eachMessage: async ({ message }) => {
    console.log(String(message.value))
    if (String(message.value) === 'slow') await new Promise(resolve => setTimeout(resolve, 1000))
  },
}))
