// Sends numbered records with the settings of docs/compatibility.md until standard input closes.
// Arguments: BOOTSTRAP TOPIC PRODUCER_NAME RECORDS_PER_MILLISECOND. Prints one result per record.
package main

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/IBM/sarama"
)

// recordingDialer logs the requests of each connection, if SARAMA_TRACE is set.
type recordingDialer struct{}
type recordingConnection struct{ net.Conn }

func (recordingDialer) Dial(network, address string) (net.Conn, error) {
	connection, err := net.Dial(network, address)
	return recordingConnection{connection}, err
}

func (connection recordingConnection) Write(data []byte) (int, error) {
	log.Printf("sent %s %x", connection.LocalAddr(), data)
	return connection.Conn.Write(data)
}

func main() {
	sarama.Logger = log.New(os.Stderr, "", log.Lmicroseconds)
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Producer.Idempotent = true
	config.Producer.Retry.Max = 50
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Net.MaxOpenRequests = 1
	config.Producer.Return.Successes = true
	config.Net.Proxy.Enable = os.Getenv("SARAMA_TRACE") != ""
	config.Net.Proxy.Dialer = recordingDialer{}
	producer, err := sarama.NewAsyncProducer(strings.Split(os.Args[1], ","), config)
	if err != nil {
		panic(err)
	}
	recordsPerMillisecond, _ := strconv.Atoi(os.Args[4])
	var stopped atomic.Bool
	go func() {
		io.Copy(io.Discard, os.Stdin)
		stopped.Store(true)
	}()
	go func() {
		for sequence := 0; !stopped.Load(); sequence++ {
			key := sarama.StringEncoder(fmt.Sprintf("%s:%d", os.Args[3], sequence))
			producer.Input() <- &sarama.ProducerMessage{Topic: os.Args[2], Key: key, Value: key}
			if sequence%recordsPerMillisecond == 0 {
				time.Sleep(time.Millisecond)
			}
		}
		producer.AsyncClose()
	}()
	output := bufio.NewWriter(os.Stdout)
	defer output.Flush()
	for successes, failures := producer.Successes(), producer.Errors(); successes != nil || failures != nil; {
		select {
		case message, open := <-successes:
			if open {
				fmt.Fprintln(output, "acknowledged", message.Key, message.Partition, message.Offset)
			} else {
				successes = nil
			}
		case failure, open := <-failures:
			if open {
				fmt.Fprintln(output, "failed", failure.Msg.Key, failure.Msg.Partition, failure.Err)
			} else {
				failures = nil
			}
		case <-time.After(40 * time.Second):
			fmt.Fprintln(output, "failed - -1 no result in 40 s")
			return
		}
	}
}
