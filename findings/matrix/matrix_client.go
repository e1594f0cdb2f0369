// The Go clients of resize-and-kill.py, which states the contract. Arguments: LIBRARY MODE BOOTSTRAP TOPIC.
// A LIBRARY that ends with "-tuned" has the settings of docs/compatibility.md. Sarama always has them.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/IBM/sarama"
	kafka "github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kgo"
)

var library, tuned = strings.CutSuffix(os.Args[1], "-tuned")
var producing, bootstrap, topic = os.Args[2] == "produce", os.Args[3], os.Args[4]
var background = context.Background()

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func produceRecords[R any](createRecord func(key, value []byte) R, sendRecords func([]R) error) {
	for callIndex := 0; ; callIndex++ {
		startTime := time.Now()
		var records []R
		for index := range 10 {
			value := fmt.Appendf(nil, "%d:%d", callIndex, index)
			records = append(records, createRecord([][]byte{value, nil}[index%2], value))
		}
		outcome := "ok"
		if err := sendRecords(records); err != nil {
			outcome = fmt.Sprintf("%q", err)
		}
		fmt.Println(callIndex, startTime.UnixMilli(), time.Now().UnixMilli(), outcome)
		time.Sleep(20 * time.Millisecond)
	}
}

func printValue(value []byte) { fmt.Println(string(value), time.Now().UnixMilli()) }

func runFranzGo() {
	options := []kgo.Opt{kgo.SeedBrokers(bootstrap), kgo.DefaultProduceTopic(topic),
		kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelInfo, func() string { return time.Now().Format("15:04:05.000 ") }))}
	if tuned {
		options = append(options, kgo.MetadataMinAge(250*time.Millisecond))
	}
	if producing {
		client := requireValue(kgo.NewClient(options...))
		produceRecords(kgo.KeySliceRecord, func(records []*kgo.Record) error { return client.ProduceSync(background, records...).FirstErr() })
	}
	client := requireValue(kgo.NewClient(append(options, kgo.ConsumerGroup(topic), kgo.ConsumeTopics(topic))...))
	for {
		client.PollFetches(background).EachRecord(func(record *kgo.Record) { printValue(record.Value) })
	}
}

func runKafkaGo() {
	if producing {
		writer := kafka.Writer{Addr: kafka.TCP(bootstrap), Topic: topic, RequiredAcks: kafka.RequireAll, Balancer: &kafka.Hash{},
			BatchTimeout: 5 * time.Millisecond, ErrorLogger: log.Default()}
		if tuned {
			writer.MaxAttempts, writer.Transport = 100, &kafka.Transport{MetadataTTL: time.Second}
		}
		produceRecords(func(key, value []byte) kafka.Message { return kafka.Message{Key: key, Value: value} },
			func(records []kafka.Message) error { return writer.WriteMessages(background, records...) })
	}
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: []string{bootstrap}, Topic: topic, GroupID: topic,
		CommitInterval: time.Second, ErrorLogger: log.Default()})
	for {
		if record, err := reader.ReadMessage(background); err == nil {
			printValue(record.Value)
		}
	}
}

type saramaHandler struct{}

func (saramaHandler) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (saramaHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (saramaHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for record := range claim.Messages() {
		printValue(record.Value)
		session.MarkMessage(record, "")
	}
	return nil
}

func runSarama() {
	sarama.Logger = log.Default()
	config := sarama.NewConfig()
	config.Producer.Idempotent, config.Producer.Return.Successes = true, true
	config.Producer.Retry.Max, config.Net.MaxOpenRequests = 50, 1
	config.Producer.RequiredAcks, config.Consumer.Offsets.Initial = sarama.WaitForAll, sarama.OffsetOldest
	if producing {
		producer := requireValue(sarama.NewSyncProducer([]string{bootstrap}, config))
		produceRecords(func(key, value []byte) *sarama.ProducerMessage {
			record := &sarama.ProducerMessage{Topic: topic, Value: sarama.ByteEncoder(value)}
			if key != nil {
				record.Key = sarama.ByteEncoder(key)
			}
			return record
		}, producer.SendMessages)
	}
	group := requireValue(sarama.NewConsumerGroup([]string{bootstrap}, topic, config))
	for {
		log.Print(group.Consume(background, []string{topic}, saramaHandler{}))
	}
}

func main() {
	log.SetFlags(log.Lmicroseconds)
	map[string]func(){"franz-go": runFranzGo, "kafka-go": runKafkaGo, "sarama": runSarama}[library]()
}
