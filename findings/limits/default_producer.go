// Sends each line of stdin with a producer that has default retries, and prints its error. Arguments: franz-go|kafka-go ADDRESS TOPIC.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kgo"
)

const sendTimeout = 30 * time.Second

func createSender(library, address, topic string) func(context.Context, []byte) error {
	if library == "kafka-go" {
		writer := &kafka.Writer{Addr: kafka.TCP(address), Topic: topic, RequiredAcks: kafka.RequireAll, BatchSize: 1}
		return func(ctx context.Context, value []byte) error { return writer.WriteMessages(ctx, kafka.Message{Value: value}) }
	}
	client, err := kgo.NewClient(kgo.SeedBrokers(address), kgo.DefaultProduceTopic(topic))
	if err != nil {
		panic(err)
	}
	return func(ctx context.Context, value []byte) error { return client.ProduceSync(ctx, kgo.SliceRecord(value)).FirstErr() }
}

func main() {
	sendRecord := createSender(os.Args[1], os.Args[2], os.Args[3])
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		ctx, cancel := context.WithTimeout(context.Background(), sendTimeout)
		fmt.Println(sendRecord(ctx, []byte(lines.Text())))
		cancel()
	}
}
