// Usage: node kafkajs-refresh.cjs BOOTSTRAP trigger|control
// A default producer starts a call of 10 records every 100 ms.
// Every 20 ms it also sends one record to another existing topic: with "trigger" to one that it has not used, which refreshes its metadata.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const REFRESH_COUNT = 500
const [bootstrap, mode] = process.argv.slice(2)
const topic = `refresh-${process.pid}`
const otherTopics = Array.from({ length: REFRESH_COUNT }, (_, index) => `${topic}-${index}`)
const kafka = new Kafka({ brokers: [bootstrap], logLevel: logLevel.NOTHING })

async function readValues(admin) {
  const storedCount = (await admin.fetchTopicOffsets(topic)).reduce((sum, { high }) => sum + Number(high), 0)
  const values = []
  const consumer = kafka.consumer({ groupId: topic })
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({ eachBatch: async ({ batch }) => batch.messages.forEach(message => values.push(message.value.toString())) })
  for (let attempt = 0; attempt < 600 && values.length < storedCount; attempt++) await sleep(100)
  if (values.length !== storedCount) throw new Error(`Read ${values.length} of ${storedCount} records in 60 s`)
  return values
}

async function main() {
  const admin = kafka.admin()
  await admin.connect()
  const topics = [{ topic, numPartitions: 12 }, ...otherTopics.map(name => ({ topic: name, numPartitions: 1 }))]
  await admin.createTopics({ topics, waitForLeaders: false })
  await sleep(2000)
  const producer = kafka.producer()
  await producer.connect()
  for (const name of mode === 'trigger' ? [topic] : [...otherTopics, topic]) {
    await producer.send({ topic: name, messages: Array.from({ length: 12 }, (_, index) => ({ value: `initial-${index}` })) })
  }
  const acknowledgedValues = [], calls = [], errorCounts = {}
  let maxLatencyMs = 0
  const recordError = error => { errorCounts[error.name] = (errorCounts[error.name] ?? 0) + 1 }
  const timer = setInterval(() => {
    const values = Array.from({ length: 10 }, (_, index) => `${calls.length}-${index}`)
    const startMs = Date.now()
    calls.push(producer.send({ topic, messages: values.map(value => ({ key: value, value })) })
      .then(() => acknowledgedValues.push(...values), recordError)
      .then(() => { maxLatencyMs = Math.max(maxLatencyMs, Date.now() - startMs) }))
  }, 100)
  for (const name of otherTopics) {
    await sleep(20)
    calls.push(producer.send({ topic: name, messages: [{ value: 'other' }] }).catch(recordError))
  }
  await sleep(1000)
  clearInterval(timer)
  await Promise.all(calls)
  const storedValues = await readValues(admin)
  const distinctValues = new Set(storedValues)
  const lostCount = acknowledgedValues.filter(value => !distinctValues.has(value)).length
  const duplicateCount = storedValues.length - distinctValues.size
  const failed = lostCount > 0 || duplicateCount > 0 || Object.keys(errorCounts).length > 0
  console.log(`${failed ? 'BUG' : 'HOLDS'}: acknowledged=${acknowledgedValues.length} lost=${lostCount} duplicates=${duplicateCount}`,
    `maxLatencyMs=${maxLatencyMs} errors=${JSON.stringify(errorCounts).slice(0, 400)}`)
  process.exit(0)
}

main()
