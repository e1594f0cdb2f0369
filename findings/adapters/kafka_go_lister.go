// Calls ListGroups of one kafka-go client every 10 ms, and prints "TIME GROUP_COUNT ERROR". Argument: BOOTSTRAP.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	kafka "github.com/segmentio/kafka-go"
)

func main() {
	client := kafka.Client{Addr: kafka.TCP(os.Args[1]), Timeout: 10 * time.Second, Transport: &kafka.Transport{MetadataTTL: time.Second}}
	for ; ; time.Sleep(10 * time.Millisecond) {
		groupIds := map[string]bool{}
		response, err := client.ListGroups(context.Background(), &kafka.ListGroupsRequest{})
		if err == nil {
			err = response.Error
			for _, group := range response.Groups {
				groupIds[group.GroupID] = true
			}
		}
		fmt.Println(time.Now().Format("15:04:05.000"), len(groupIds), err)
	}
}
