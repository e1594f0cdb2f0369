// Prints the records that a read_committed group consumer of kafka-go receives in 15 s. Arguments: BOOTSTRAP TOPIC GROUP.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/segmentio/kafka-go"
)

func main() {
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: os.Args[1:2], Topic: os.Args[2], GroupID: os.Args[3],
		IsolationLevel: kafka.ReadCommitted, MaxWait: time.Second})
	deadline, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	for record, err := reader.FetchMessage(deadline); err == nil; record, err = reader.FetchMessage(deadline) {
		fmt.Printf("partition=%d offset=%d key=%q value=%q\n", record.Partition, record.Offset, record.Key, record.Value)
	}
}
