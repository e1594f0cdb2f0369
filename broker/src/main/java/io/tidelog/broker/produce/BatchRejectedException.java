package io.tidelog.broker.produce;

import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/** A batch that must not be stored. The other batches of its request are not affected. */
final class BatchRejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The defect of one record. Clients tell such records from the others of the batch. */
  record RecordError(Errors error, int recordIndex, String message) {}

  private final Errors error;
  private final transient List<RecordError> recordErrors;

  BatchRejectedException(Errors error, String message) {
    this(error, message, List.of());
  }

  BatchRejectedException(Errors error, int recordIndex, String message) {
    this(List.of(new RecordError(error, recordIndex, message)));
  }

  /** As in Kafka, INVALID_TIMESTAMP takes precedence. {@code recordErrors} must not be empty. */
  BatchRejectedException(List<RecordError> recordErrors) {
    this(
        recordErrors.stream().anyMatch(record -> record.error() == Errors.INVALID_TIMESTAMP)
            ? Errors.INVALID_TIMESTAMP
            : Errors.INVALID_RECORD,
        recordErrors.getFirst().message(),
        List.copyOf(recordErrors));
  }

  private BatchRejectedException(Errors error, String message, List<RecordError> recordErrors) {
    super(message, null, false, false);
    this.error = error;
    this.recordErrors = recordErrors;
  }

  Errors getError() {
    return error;
  }

  /** Returns the offending records, or none if the batch as a whole is at fault. */
  List<RecordError> getRecordErrors() {
    return recordErrors;
  }
}
