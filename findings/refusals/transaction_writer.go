// Arguments: BOOTSTRAP franz-go|franz-go-3.6. Prints the outcome of each transaction for mixed_clients.py.
package main

import (
	"context"
	"fmt"
	"math/rand"
	"os"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
)

func runTransactions(name string) {
	options := []kgo.Opt{kgo.SeedBrokers(os.Args[1]), kgo.TransactionalID(name), kgo.RecordPartitioner(kgo.ManualPartitioner())}
	if os.Args[2] == "franz-go-3.6" {
		options = append(options, kgo.MaxVersions(kversion.V3_6_0()))
	}
	client, _ := kgo.NewClient(options...)
	ctx := context.Background()
	for number := 0; ; number++ {
		commit := rand.Intn(2) == 0
		err := client.BeginTransaction()
		var sendError error
		if err == nil {
			for index := 0; index < 8; index++ {
				client.Produce(ctx, &kgo.Record{Topic: "events", Partition: int32(index % 2), Value: fmt.Appendf(nil, "%s/%d/%d", name, number, index)}, func(_ *kgo.Record, err error) {
					if err != nil {
						sendError = err
					}
				})
				time.Sleep(20 * time.Millisecond)
			}
			if commit {
				client.Flush(ctx)
			} else {
				client.AbortBufferedRecords(ctx)
			}
			commit = commit && sendError == nil
			err = client.EndTransaction(ctx, kgo.TransactionEndTry(commit))
		}
		if err != nil {
			fmt.Printf("unknown %s/%d %v\n", name, number, err)
			client.Close()
			time.Sleep(time.Second)
			client, _ = kgo.NewClient(options...)
		} else if commit {
			fmt.Printf("committed %s/%d\n", name, number)
		} else {
			fmt.Printf("aborted %s/%d %v\n", name, number, sendError)
		}
	}
}

func main() {
	for index := 0; index < 6; index++ {
		go runTransactions(fmt.Sprintf("%s#%d", os.Args[2], index))
	}
	select {}
}
