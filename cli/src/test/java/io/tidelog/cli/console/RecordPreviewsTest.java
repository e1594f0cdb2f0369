package io.tidelog.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.console.RecordPreviews.RecordRow;
import io.tidelog.metadata.model.AbortedTransaction;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordPreviewsTest {
  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void cutsLongValuesAndSkipsHeaders(String compression) throws IOException {
    Header[] headers = {new RecordHeader("header", new byte[50_000])};
    var records =
        MemoryRecords.withRecords(
            10,
            Compression.of(compression).build(),
            new SimpleRecord(1, null, new byte[1], headers),
            new SimpleRecord(2, null, "x".repeat(100_000).getBytes(UTF_8), headers),
            new SimpleRecord(3, "車両".getBytes(UTF_8), null, headers),
            new SimpleRecord(4, new byte[1]));
    assertEquals(
        List.of(
            new RecordRow(11, 2, null, "x".repeat(RecordPreviews.MAX_FIELD_BYTES) + "…", null),
            new RecordRow(12, 3, "車両", null, null)),
        RecordPreviews.decodeRecords(records.buffer(), 11, 13, List.of(), 0));
  }

  @ParameterizedTest
  @CsvSource({"7, 9,", "7, 10, aborted", "8, 10,", "7, 13,", "7, 20, pending"})
  void marksTheRecordsOfAbortedAndPendingTransactions(long producerId, long offset, String expected)
      throws IOException {
    var records =
        MemoryRecords.withTransactionalRecords(
            offset, Compression.NONE, producerId, (short) 0, 0, 0, new SimpleRecord(new byte[1]));

    List<RecordRow> rows =
        RecordPreviews.decodeRecords(
            records.buffer(), 0, 30, List.of(new AbortedTransaction(7, 10, 12)), 20);

    assertEquals(expected, rows.getFirst().transaction());
  }
}
