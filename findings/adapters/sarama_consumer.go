// A Sarama group consumer with default settings that prints each value. Arguments: BOOTSTRAP TOPIC GROUP.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/IBM/sarama"
)

type printHandler struct{}

func (printHandler) Setup(sarama.ConsumerGroupSession) error   { log.Print("joined"); return nil }
func (printHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (printHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for record := range claim.Messages() {
		fmt.Println(string(record.Value))
		session.MarkMessage(record, "")
	}
	return nil
}

func main() {
	group, err := sarama.NewConsumerGroup([]string{os.Args[1]}, os.Args[3], sarama.NewConfig())
	if err != nil {
		log.Fatal(err)
	}
	for {
		log.Print(group.Consume(context.Background(), []string{os.Args[2]}, printHandler{}))
	}
}
