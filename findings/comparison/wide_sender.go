// As wide_sender.cjs. Arguments: sarama|renamed-franz-go BOOTSTRAP PARTITION_COUNT.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strconv"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kgo"
)

func main() {
	partitionCount, _ := strconv.Atoi(os.Args[3])
	results := make(chan error, partitionCount)
	var sendRecord func(key []byte, partition int32)
	if os.Args[1] == "sarama" {
		config := sarama.NewConfig()
		config.Producer.Idempotent = true
		config.Producer.Retry.Max = 50
		config.Producer.RequiredAcks = sarama.WaitForAll
		config.Net.MaxOpenRequests = 1
		config.Producer.Return.Successes = true
		config.Producer.Partitioner = sarama.NewManualPartitioner
		producer, err := sarama.NewSyncProducer([]string{os.Args[2]}, config)
		if err != nil {
			panic(err)
		}
		sendRecord = func(key []byte, partition int32) {
			go func() {
				_, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: "events", Partition: partition, Key: sarama.ByteEncoder(key), Value: sarama.ByteEncoder(key)})
				results <- err
			}()
		}
	} else {
		client, err := kgo.NewClient(kgo.SeedBrokers(os.Args[2]), kgo.SoftwareNameAndVersion("gateway", "1"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
		if err != nil {
			panic(err)
		}
		sendRecord = func(key []byte, partition int32) {
			client.Produce(context.Background(), &kgo.Record{Topic: "events", Partition: partition, Key: key, Value: key}, func(_ *kgo.Record, err error) { results <- err })
		}
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		for partition := range partitionCount {
			sendRecord([]byte(lines.Text()), int32(partition))
		}
		failureCount, lastError := 0, ""
		for range partitionCount {
			if err := <-results; err != nil {
				failureCount, lastError = failureCount+1, err.Error()
			}
		}
		fmt.Println(failureCount, lastError)
	}
}
