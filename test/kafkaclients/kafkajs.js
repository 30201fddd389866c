// Does with KafkaJS what main.go does with the Go clients: node kafkajs.js SERVERS CREDENTIAL.pem GROUP TOPIC
const fs = require('fs')
const { Kafka } = require('kafkajs')

const [servers, credential, groupId, topic] = process.argv.slice(2)
const pem = fs.readFileSync(credential)
const logCreator = () => ({ log }) => console.error(JSON.stringify(log)) // by default it logs among the records
const consumer = new Kafka({ brokers: servers.split(','), ssl: { ca: pem, cert: pem, key: pem }, logCreator }).consumer({ groupId })

async function main() {
  await consumer.connect()
  await consumer.subscribe({ topic })
  await consumer.run({
    eachMessage: async ({ partition, message: { offset, key, value, headers } }) => {
      console.log(`${partition} ${offset} ${key} ${value} ${Object.entries(headers).map(header => header.join('='))}`)
    },
  })
}

process.once('SIGINT', () => consumer.disconnect())
main()
