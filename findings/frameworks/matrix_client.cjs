// The KafkaJS consumers of client-matrix.py, which describes the trace. Arguments: JSON_CONFIG_FILE NAME STOP_FILE.
const fs = require('fs')
const { Kafka, logLevel } = require('kafkajs')
const [configFile, name, stopFile] = process.argv.slice(2)
const config = JSON.parse(fs.readFileSync(configFile))
const security = config['sasl.username'] && {
  ssl: { ca: [fs.readFileSync(config['ssl.ca.location'])] },
  sasl: { mechanism: 'scram-sha-256', username: config['sasl.username'], password: config['sasl.password'] },
}
const kafka = new Kafka({ brokers: [config['bootstrap.servers']], logLevel: logLevel.NOTHING, ...security })

async function readGroup(groupId) {
  const consumer = kafka.consumer({ groupId })
  consumer.on(consumer.events.CRASH, ({ payload }) => console.log('ERROR crash', payload.restart, payload.error.message))
  await consumer.connect()
  await consumer.subscribe({ topic: 'events', fromBeginning: true })
  await consumer.run({ eachMessage: async ({ partition, message }) => console.log(`READ ${groupId} ${partition} ${message.offset} ${message.value}`) })
}

let groupCount = 0
function startGroup() {
  if (!fs.existsSync(stopFile)) readGroup(`${name}-${groupCount++}`).catch(error => console.log('ERROR start', error.message))
}
startGroup()
setInterval(startGroup, 40000)
