// Sends one record with an idempotent producer, and prints its offset and error. Arguments: franz-go|sarama PROXY_ADDRESS TOPIC CODEC.
// Every connection goes through the proxy, so the cluster must have one broker.
package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kgo"
)

var address, topic, codec = os.Args[2], os.Args[3], os.Args[4]
var value = strings.Repeat("telemetry ", 500)

type proxyDialer struct{}

func (proxyDialer) Dial(network, _ string) (net.Conn, error) { return net.Dial(network, address) }

func sendWithFranzGo() (int64, error) {
	codecs := map[string]kgo.CompressionCodec{"none": kgo.NoCompression(), "gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(),
		"lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression()}
	client, _ := kgo.NewClient(kgo.SeedBrokers(address), kgo.MetadataMinAge(250*time.Millisecond), kgo.ProducerBatchCompression(codecs[codec]),
		kgo.Dialer(func(_ context.Context, network, host string) (net.Conn, error) { return proxyDialer{}.Dial(network, host) }))
	record, err := client.ProduceSync(context.Background(), &kgo.Record{Topic: topic, Value: []byte(value)}).First()
	return record.Offset, err
}

func sendWithSarama() (int64, error) {
	config := sarama.NewConfig()
	config.Producer.Idempotent, config.Producer.Return.Successes, config.Producer.RequiredAcks = true, true, sarama.WaitForAll
	config.Producer.Retry.Max, config.Net.MaxOpenRequests = 50, 1
	config.Net.Proxy.Enable, config.Net.Proxy.Dialer = true, proxyDialer{}
	config.Producer.Compression.UnmarshalText([]byte(codec))
	producer, err := sarama.NewSyncProducer([]string{address}, config)
	if err != nil {
		return -1, err
	}
	_, offset, err := producer.SendMessage(&sarama.ProducerMessage{Topic: topic, Value: sarama.StringEncoder(value)})
	return offset, err
}

func main() {
	fmt.Println(map[string]func() (int64, error){"franz-go": sendWithFranzGo, "sarama": sendWithSarama}[os.Args[1]]())
}
