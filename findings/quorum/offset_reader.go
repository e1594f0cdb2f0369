// Prints the offset of each record of partition 0. Arguments: LIBRARY (ignored) BOOTSTRAP TOPIC START_OFFSET MAX_BYTES (0 for the default).
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/segmentio/kafka-go"
)

func main() {
	startOffset, _ := strconv.ParseInt(os.Args[4], 10, 64)
	maxBytes, _ := strconv.Atoi(os.Args[5])
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: strings.Split(os.Args[2], ","), Topic: os.Args[3], MaxBytes: maxBytes, ErrorLogger: log.Default()})
	if err := reader.SetOffset(startOffset); err != nil {
		panic(err)
	}
	for {
		message, err := reader.ReadMessage(context.Background())
		if err != nil {
			panic(err)
		}
		fmt.Println(message.Offset)
	}
}
