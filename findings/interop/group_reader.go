// A group consumer for reader-sweep.py. Arguments: LIBRARY BOOTSTRAP TOPIC GROUP MAX_PARTITION_BYTES.
// Without a committed offset, it starts at OFFSET_RESET: earliest, which is the default, or latest.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/IBM/sarama"
	kafka "github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kgo"
)

var library, bootstrap, topic, groupID = os.Args[1], os.Args[2], os.Args[3], os.Args[4]
var maxBytes = requireValue(strconv.Atoi(os.Args[5]))
var startsAtEnd = os.Getenv("OFFSET_RESET") == "latest"

func selectStart[T any](earliest, latest T) T {
	if startsAtEnd {
		return latest
	}
	return earliest
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func printRecord(partition int, offset int64, timestamp time.Time) {
	fmt.Println(partition, offset, timestamp.UnixMilli())
}

func runFranzGo() {
	client := requireValue(kgo.NewClient(kgo.SeedBrokers(bootstrap), kgo.MetadataMinAge(250*time.Millisecond), kgo.ConsumerGroup(groupID),
		kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.FetchMaxPartitionBytes(int32(maxBytes)),
		kgo.ConsumeResetOffset(selectStart(kgo.NewOffset().AtStart(), kgo.NewOffset().AtEnd())), kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelWarn, nil))))
	for {
		fetches := client.PollFetches(context.Background())
		fetches.EachError(func(_ string, partition int32, err error) { log.Print(partition, err) })
		fetches.EachRecord(func(record *kgo.Record) { printRecord(int(record.Partition), record.Offset, record.Timestamp) })
	}
}

func runKafkaGo() {
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: []string{bootstrap}, Topic: topic, GroupID: groupID,
		CommitInterval: time.Second, ErrorLogger: log.Default(), MaxBytes: maxBytes, StartOffset: selectStart(kafka.FirstOffset, kafka.LastOffset)})
	for {
		if record, err := reader.ReadMessage(context.Background()); err == nil {
			printRecord(record.Partition, record.Offset, record.Time)
		} else {
			log.Print("ReadMessage: ", err)
		}
	}
}

type saramaHandler struct{}

func (saramaHandler) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (saramaHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (saramaHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for record := range claim.Messages() {
		printRecord(int(record.Partition), record.Offset, record.Timestamp)
		session.MarkMessage(record, "")
	}
	return nil
}

func runSarama() {
	sarama.Logger = log.Default()
	config := sarama.NewConfig()
	if library == "sarama-newest" {
		config.Version = sarama.MaxVersion
	}
	config.Consumer.Offsets.Initial, config.Consumer.IsolationLevel = selectStart(sarama.OffsetOldest, sarama.OffsetNewest), sarama.ReadCommitted
	config.Consumer.Fetch.Default = int32(maxBytes)
	group := requireValue(sarama.NewConsumerGroup([]string{bootstrap}, groupID, config))
	for {
		log.Print("Consume: ", group.Consume(context.Background(), []string{topic}, saramaHandler{}))
	}
}

func main() {
	log.SetFlags(log.Lmicroseconds)
	map[string]func(){"franz-go": runFranzGo, "kafka-go": runKafkaGo, "sarama": runSarama, "sarama-newest": runSarama}[library]()
}
