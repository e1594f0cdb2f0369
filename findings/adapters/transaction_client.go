// franz-go and Sarama as clients of frameworks/client-matrix.py, which describes the trace.
// Arguments: IGNORED_SCRIPT JSON_CONFIG_FILE NAME STOP_FILE. NAME starts with "franz" or "sarama". "848" in it selects KIP-848.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log"
	"math/rand"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kgo"
	franzscram "github.com/twmb/franz-go/pkg/sasl/scram"
	"github.com/xdg-go/scram"
)

var name, background = os.Args[3], context.Background()
var settings map[string]any
var tlsConfig *tls.Config
var sessionCount atomic.Int64

func isRunning() bool              { _, err := os.Stat(os.Args[4]); return err != nil }
func getSetting(key string) string { return settings[key].(string) }
func createSession(kind string) string {
	return fmt.Sprintf("%s%s.%d", kind, name, sessionCount.Add(1))
}

func repeatRole(role string, runRole func() error) {
	for {
		if err := runRole(); err != nil {
			fmt.Println("ERROR", role, strings.ReplaceAll(err.Error(), "\n", " "))
		}
		time.Sleep(300 * time.Millisecond)
	}
}

func createFranzOptions(options ...kgo.Opt) []kgo.Opt {
	options = append(options, kgo.SeedBrokers(getSetting("bootstrap.servers")), kgo.MetadataMinAge(250*time.Millisecond),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelInfo, func() string { return time.Now().Format("15:04:05.000 ") })))
	if strings.Contains(name, "848") {
		options = append(options, kgo.ServerSideBalancer())
	}
	if tlsConfig != nil {
		options = append(options, kgo.DialTLSConfig(tlsConfig),
			kgo.SASL(franzscram.Auth{User: getSetting("sasl.username"), Pass: getSetting("sasl.password")}.AsSha256Mechanism()))
	}
	return options
}

func createRecord(value string) *kgo.Record {
	return &kgo.Record{Topic: "events", Partition: rand.Int31n(6), Key: []byte(value), Value: []byte(value)}
}

func produceWithFranz() error {
	client, _ := kgo.NewClient(createFranzOptions()...)
	session := createSession("I")
	for sequence := 0; isRunning(); sequence++ {
		client.Produce(background, createRecord(fmt.Sprintf("%s:%d", session, sequence)), func(record *kgo.Record, err error) {
			if err != nil {
				fmt.Println("ERROR send", err)
			} else {
				fmt.Println("ACK", string(record.Value), record.Partition, record.Offset)
			}
		})
		time.Sleep(5 * time.Millisecond)
	}
	select {}
}

func transactWithFranz() error {
	client, _ := kgo.NewClient(createFranzOptions(kgo.TransactionalID(name))...)
	defer client.Close()
	session := createSession("T")
	for index := 0; isRunning(); index++ {
		transaction, recordCount := fmt.Sprintf("%s:%d", session, index), 1+rand.Intn(8)
		if err := client.BeginTransaction(); err != nil {
			return err
		}
		promise := kgo.AbortingFirstErrPromise(client)
		for sequence := range recordCount {
			client.Produce(background, createRecord(fmt.Sprintf("%s:%d", transaction, sequence)), promise.Promise())
			time.Sleep(time.Duration(rand.Intn(15)) * time.Millisecond)
		}
		shouldCommit := rand.Intn(4) > 0
		if !shouldCommit {
			client.AbortBufferedRecords(background)
		} else if err := promise.Err(); err != nil {
			fmt.Println("ERROR transactional_send", err)
			shouldCommit = false
		} else {
			fmt.Println("COMMITTING", transaction, recordCount)
		}
		if err := client.EndTransaction(background, kgo.TransactionEndTry(shouldCommit)); err != nil {
			return err
		}
		fmt.Println(map[bool]string{true: "COMMITTED", false: "ABORTED"}[shouldCommit], transaction)
	}
	select {}
}

func copyWithFranz(memberIndex int) error {
	group := name + "-copier"
	session, _ := kgo.NewGroupTransactSession(createFranzOptions(kgo.TransactionalID(fmt.Sprint(group, memberIndex)),
		kgo.ConsumerGroup(group), kgo.ConsumeTopics("events"), kgo.RequireStableFetchOffsets())...)
	defer session.Close()
	for {
		records := session.PollFetches(background).Records()
		if err := session.Begin(); err != nil {
			return err
		}
		var copies []*kgo.Record
		for _, record := range records {
			fmt.Println("READ", group+"-reader", record.Partition, record.Offset, string(record.Value))
			copies = append(copies, &kgo.Record{Topic: "copies", Partition: record.Partition, Key: []byte(group), Value: fmt.Append(nil, record.Offset)})
		}
		if _, err := session.End(background, session.ProduceSync(background, copies...).FirstErr() == nil); err != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

type scramClient struct{ *scram.ClientConversation }

func (client *scramClient) Begin(user, password, authorizationId string) error {
	created, err := scram.SHA256.NewClient(user, password, authorizationId)
	client.ClientConversation = created.NewConversation()
	return err
}

func createSaramaConfig(transactionalId string) ([]string, *sarama.Config) {
	config := sarama.NewConfig()
	config.Producer.Idempotent, config.Producer.Return.Successes, config.Producer.Retry.Max, config.Net.MaxOpenRequests = true, true, 50, 1
	config.Producer.RequiredAcks, config.Producer.Partitioner, config.Producer.Transaction.ID = sarama.WaitForAll, sarama.NewManualPartitioner, transactionalId
	config.Consumer.Offsets.Initial, config.Consumer.IsolationLevel = sarama.OffsetOldest, sarama.ReadCommitted
	if strings.Contains(name, "max") {
		config.Version = sarama.MaxVersion
	}
	if tlsConfig != nil {
		config.Net.TLS.Enable, config.Net.TLS.Config, config.Net.SASL.Enable, config.Net.SASL.Mechanism = true, tlsConfig, true, sarama.SASLTypeSCRAMSHA256
		config.Net.SASL.User, config.Net.SASL.Password = getSetting("sasl.username"), getSetting("sasl.password")
		config.Net.SASL.SCRAMClientGeneratorFunc = func() sarama.SCRAMClient { return &scramClient{} }
	}
	return []string{getSetting("bootstrap.servers")}, config
}

func createMessage(value string) *sarama.ProducerMessage {
	return &sarama.ProducerMessage{Topic: "events", Partition: rand.Int31n(6), Key: sarama.StringEncoder(value), Value: sarama.StringEncoder(value)}
}

func produceWithSarama() error {
	producer, err := sarama.NewAsyncProducer(createSaramaConfig(""))
	if err != nil {
		return err
	}
	go func() {
		for {
			select {
			case message := <-producer.Successes():
				fmt.Println("ACK", message.Value, message.Partition, message.Offset)
			case failure := <-producer.Errors():
				fmt.Println("ERROR send", failure.Err)
			}
		}
	}()
	session := createSession("I")
	for sequence := 0; isRunning(); sequence++ {
		producer.Input() <- createMessage(fmt.Sprintf("%s:%d", session, sequence))
		time.Sleep(5 * time.Millisecond)
	}
	select {}
}

func transactWithSarama() error {
	producer, err := sarama.NewSyncProducer(createSaramaConfig(name))
	if err != nil {
		return err
	}
	defer func() { go producer.Close() }()
	session := createSession("T")
	for index := 0; isRunning(); index++ {
		transaction := fmt.Sprintf("%s:%d", session, index)
		if err := producer.BeginTxn(); err != nil {
			return err
		}
		var messages []*sarama.ProducerMessage
		for sequence := range 1 + rand.Intn(8) {
			messages = append(messages, createMessage(fmt.Sprintf("%s:%d", transaction, sequence)))
		}
		if err := producer.SendMessages(messages); err != nil {
			return err.(sarama.ProducerErrors)[0]
		}
		endTransaction, outcome := producer.AbortTxn, "ABORTED"
		if rand.Intn(4) > 0 {
			endTransaction, outcome = producer.CommitTxn, "COMMITTED"
			fmt.Println("COMMITTING", transaction, len(messages))
		}
		if err := endTransaction(); err != nil {
			return err
		}
		fmt.Println(outcome, transaction)
		time.Sleep(30 * time.Millisecond)
	}
	select {}
}

type traceHandler struct{}

func (traceHandler) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (traceHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (traceHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for record := range claim.Messages() {
		fmt.Println("READ", name, record.Partition, record.Offset, string(record.Value))
		session.MarkMessage(record, "")
	}
	return nil
}

func consumeWithSarama() error {
	addresses, config := createSaramaConfig("")
	group, err := sarama.NewConsumerGroup(addresses, name, config)
	if err != nil {
		return err
	}
	defer group.Close()
	return group.Consume(background, []string{"events"}, traceHandler{})
}

func main() {
	log.SetFlags(log.Lmicroseconds)
	sarama.Logger = log.Default()
	text, _ := os.ReadFile(os.Args[2])
	json.Unmarshal(text, &settings)
	if settings["sasl.username"] != nil {
		certificate, _ := os.ReadFile(getSetting("ssl.ca.location"))
		tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		tlsConfig.RootCAs.AppendCertsFromPEM(certificate)
	}
	roles := map[string]func() error{"producer": produceWithSarama, "transactions": transactWithSarama, "consumer": consumeWithSarama}
	if strings.HasPrefix(name, "franz") {
		roles = map[string]func() error{"producer": produceWithFranz, "transactions": transactWithFranz,
			"copier0": func() error { return copyWithFranz(0) }, "copier1": func() error { return copyWithFranz(1) }}
	}
	var running sync.WaitGroup
	for role, runRole := range roles {
		running.Go(func() { repeatRole(role, runRole) })
	}
	running.Wait()
}
