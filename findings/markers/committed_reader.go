// Prints "PARTITION OFFSET" for each record of a read_committed kafka-go group consumer.
// Arguments: BOOTSTRAP TOPIC GROUP MAX_WAIT MAX_BYTES. A MAX_WAIT or MAX_BYTES of 0 selects the default.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/segmentio/kafka-go"
)

func main() {
	maxWait, _ := time.ParseDuration(os.Args[4])
	maxBytes, _ := strconv.Atoi(os.Args[5])
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: os.Args[1:2], Topic: os.Args[2], GroupID: os.Args[3], MaxWait: maxWait,
		MaxBytes: maxBytes, IsolationLevel: kafka.ReadCommitted, CommitInterval: time.Second, ErrorLogger: log.Default()})
	for {
		if record, err := reader.ReadMessage(context.Background()); err == nil {
			fmt.Println(record.Partition, record.Offset)
		} else {
			log.Print("ReadMessage: ", err)
		}
	}
}
