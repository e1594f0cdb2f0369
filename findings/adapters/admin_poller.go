// Repeats the queries of admin-answers.py, and prints "QUERY RESULT" or "QUERY ERROR TEXT". Arguments: sarama|kafka-go BOOTSTRAP.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand"
	"os"
	"time"

	"github.com/IBM/sarama"
	kafka "github.com/segmentio/kafka-go"
)

type queriesByName map[string]func(group string) (any, error)

var partitions = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}

func createSaramaQueries() queriesByName {
	client, _ := sarama.NewClient(os.Args[2:], sarama.NewConfig())
	admin, _ := sarama.NewClusterAdminFromClient(client)
	return queriesByName{
		"groups": func(string) (any, error) {
			groups, err := admin.ListConsumerGroups()
			return len(groups), err
		},
		"committed": func(group string) (any, error) {
			response, err := admin.ListConsumerGroupOffsets(group, nil)
			sum := int64(0)
			for index := 0; err == nil && index < len(partitions); index++ {
				if block := response.GetBlock("events", int32(index)); block != nil {
					sum += block.Offset
				}
			}
			return sum, err
		},
	}
}

func createKafkaGoQueries() queriesByName {
	client := kafka.Client{Addr: kafka.TCP(os.Args[2]), Timeout: 10 * time.Second, Transport: &kafka.Transport{MetadataTTL: time.Second}}
	return queriesByName{
		"committed": func(group string) (any, error) {
			response, err := client.OffsetFetch(context.Background(), &kafka.OffsetFetchRequest{GroupID: group, Topics: map[string][]int{"events": partitions}})
			if err != nil {
				return nil, err
			}
			sum, err := int64(0), response.Error
			for _, entry := range response.Topics["events"] {
				sum, err = sum+entry.CommittedOffset, errors.Join(err, entry.Error)
			}
			return sum, err
		},
	}
}

func main() {
	for queries := map[string]func() queriesByName{"sarama": createSaramaQueries, "kafka-go": createKafkaGoQueries}[os.Args[1]](); ; time.Sleep(10 * time.Millisecond) {
		for name, runQuery := range queries {
			if result, err := runQuery(fmt.Sprint("group-", rand.Intn(100))); err != nil {
				fmt.Printf("%s ERROR %q\n", name, err)
			} else {
				fmt.Println(name, result)
			}
		}
	}
}
