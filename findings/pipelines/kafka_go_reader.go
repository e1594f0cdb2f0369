// Prints the offset of each record of partition 0, with kafka-go's defaults. Arguments: BOOTSTRAP TOPIC.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/segmentio/kafka-go"
)

func main() {
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: strings.Split(os.Args[1], ","), Topic: os.Args[2], ErrorLogger: log.Default()})
	for {
		message, err := reader.ReadMessage(context.Background())
		if err != nil {
			panic(err)
		}
		fmt.Println(message.Offset)
	}
}
