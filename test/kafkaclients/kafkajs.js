// Does with KafkaJS what main.go does with the Go clients: node kafkajs.js SERVERS CREDENTIAL.pem GROUP TOPIC [OFFSET]
const fs = require('fs')
const { Kafka } = require('kafkajs')

const [servers, credential, groupId, topic, offset] = process.argv.slice(2)
const pem = fs.readFileSync(credential)
const logCreator = () => ({ log }) => console.error(JSON.stringify(log)) // by default it logs among the records
const consumer = new Kafka({ brokers: servers.split(','), ssl: { ca: pem, cert: pem, key: pem }, logCreator }).consumer({ groupId })

async function main() {
  await consumer.connect()
  await consumer.subscribe({ topic })
  if (offset) consumer.on(consumer.events.GROUP_JOIN, () => consumer.seek({ topic, partition: 0, offset }))
  await consumer.run({
    autoCommit: !offset, // or it would seek by committing
    eachMessage: async ({ partition, message: { offset, key, value, headers } }) => {
      console.log(`${partition} ${offset} ${key} ${value} ${Object.entries(headers).map(header => header.join('='))}`)
    },
  })
}

process.once('SIGINT', () => consumer.disconnect())
main()
