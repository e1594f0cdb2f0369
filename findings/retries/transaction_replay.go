// Sends records in a transaction with franz-go, aborts it, purges the topic, and sends the same records in a second transaction.
// Arguments: BOOTSTRAP TOPIC RECORD_COUNT. After the first record, it prints a line and waits for one on standard input.
// Then it prints the result of each send of the second transaction, and that of the commit.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
)

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx, topic := context.Background(), os.Args[2]
	recordCount, _ := strconv.Atoi(os.Args[3])
	client, err := kgo.NewClient(kgo.SeedBrokers(os.Args[1]), kgo.TransactionalID(topic), kgo.MetadataMinAge(250*time.Millisecond),
		// With these versions, the end of a transaction keeps the producer epoch.
		kgo.MaxVersions(kversion.V3_7_0()))
	requireSuccess(err)
	eventTime := time.Now()
	sendRecord := func(index int) (*kgo.Record, error) {
		return client.ProduceSync(ctx, &kgo.Record{Topic: topic, Value: fmt.Appendf(nil, "event-%d", index), Timestamp: eventTime}).First()
	}

	requireSuccess(client.BeginTransaction())
	for index := range recordCount {
		_, err := sendRecord(index)
		requireSuccess(err)
		if index == 0 {
			fmt.Println("stored")
			bufio.NewReader(os.Stdin).ReadString('\n')
		}
	}
	requireSuccess(client.EndTransaction(ctx, kgo.TryAbort))
	client.PurgeTopicsFromProducing(topic)

	requireSuccess(client.BeginTransaction())
	for index := range recordCount {
		record, err := sendRecord(index)
		if err != nil {
			fmt.Println("failed", string(record.Value), err)
			return
		}
		fmt.Println("acknowledged", string(record.Value), record.Offset)
	}
	fmt.Println("commit", client.EndTransaction(ctx, kgo.TryCommit))
}
