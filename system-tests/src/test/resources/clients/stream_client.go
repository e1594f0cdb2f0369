// A client program for HomeBrokerTest, on Sarama or kafka-go. StreamClient states the contract.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/IBM/sarama"
	kafka "github.com/segmentio/kafka-go"
)

const (
	clientID       = "stream"
	recordsPerCall = 10
	callInterval   = 20 * time.Millisecond
)

var pendingRecords sync.WaitGroup

func printOutcome(value any, err error) {
	if err == nil {
		fmt.Printf("acknowledged %s\n", value)
	} else {
		log.Print(err)
		fmt.Printf("failed %s\n", value)
	}
	pendingRecords.Done()
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type groupHandler struct{ unclaimedCount atomic.Int32 }

func (handler *groupHandler) Setup(session sarama.ConsumerGroupSession) error {
	for _, partitions := range session.Claims() {
		handler.unclaimedCount.Store(int32(len(partitions)))
	}
	return nil
}

func (*groupHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (handler *groupHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	handler.unclaimedCount.Add(-1)
	for message := range claim.Messages() {
		fmt.Printf("received %s\n", message.Value)
		session.MarkMessage(message, "")
	}
	return nil
}

func connectSarama(bootstrap, topic string, idempotent bool) func([]string) {
	config := sarama.NewConfig()
	config.ClientID = clientID
	config.Producer.Return.Successes = true
	if idempotent {
		config.Producer.Idempotent = true
		config.Producer.RequiredAcks = sarama.WaitForAll
		config.Net.MaxOpenRequests = 1
	}
	group := requireValue(sarama.NewConsumerGroup([]string{bootstrap}, topic, config))
	handler := &groupHandler{}
	handler.unclaimedCount.Store(1)
	go func() {
		for ; ; time.Sleep(callInterval) {
			log.Print(group.Consume(context.Background(), []string{topic}, handler))
		}
	}()
	for handler.unclaimedCount.Load() > 0 {
		time.Sleep(callInterval)
	}
	producer := requireValue(sarama.NewAsyncProducer([]string{bootstrap}, config))
	go func() {
		for {
			select {
			case message := <-producer.Successes():
				printOutcome(message.Value, nil)
			case failure := <-producer.Errors():
				printOutcome(failure.Msg.Value, failure.Err)
			}
		}
	}()
	return func(values []string) {
		for _, value := range values {
			producer.Input() <- &sarama.ProducerMessage{Topic: topic, Value: sarama.StringEncoder(value)}
		}
	}
}

func connectKafkaGo(bootstrap, topic string) func([]string) {
	dialer := *kafka.DefaultDialer
	dialer.ClientID = clientID
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: []string{bootstrap}, GroupID: topic, Topic: topic, Dialer: &dialer})
	go func() {
		for {
			if message, err := reader.ReadMessage(context.Background()); err == nil {
				fmt.Printf("received %s\n", message.Value)
			} else {
				log.Print(err)
			}
		}
	}()
	writer := &kafka.Writer{Addr: kafka.TCP(bootstrap), Topic: topic, RequiredAcks: kafka.RequireAll, Transport: &kafka.Transport{ClientID: clientID}}
	return func(values []string) {
		var messages []kafka.Message
		for _, value := range values {
			messages = append(messages, kafka.Message{Value: []byte(value)})
		}
		err := writer.WriteMessages(context.Background(), messages...)
		for _, value := range values {
			printOutcome(value, err)
		}
	}
}

func main() {
	variant, bootstrap, topic := os.Args[1], os.Args[2], os.Args[3]
	var sendValues func([]string)
	if variant == "KAFKA_GO" {
		sendValues = connectKafkaGo(bootstrap, topic)
	} else {
		sendValues = connectSarama(bootstrap, topic, variant == "SARAMA_IDEMPOTENT")
	}
	var stopped atomic.Bool
	go func() {
		fmt.Scanln()
		stopped.Store(true)
	}()
	for nextValue := 0; !stopped.Load(); time.Sleep(callInterval) {
		var values []string
		for ; len(values) < recordsPerCall; nextValue++ {
			values = append(values, strconv.Itoa(nextValue))
		}
		pendingRecords.Add(len(values))
		sendValues(values)
	}
	pendingRecords.Wait()
	fmt.Println("stopped")
	select {}
}
