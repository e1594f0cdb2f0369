package io.tidelog.cloud.s3;

/**
 * A reading of the cost meter, cumulative since the data directory was created.
 *
 * @param costUsd requests and storage over time, at S3 Standard list prices
 */
public record ObjectUsage(
    long putCount,
    long getCount,
    long listCount,
    long deleteCount,
    long writtenBytes,
    long readBytes,
    long objectCount,
    long storedBytes,
    double costUsd) {
  public static final ObjectUsage ZERO = new ObjectUsage(0, 0, 0, 0, 0, 0, 0, 0, 0);

  public ObjectUsage addUsage(ObjectUsage other) {
    return new ObjectUsage(
        putCount + other.putCount,
        getCount + other.getCount,
        listCount + other.listCount,
        deleteCount + other.deleteCount,
        writtenBytes + other.writtenBytes,
        readBytes + other.readBytes,
        objectCount + other.objectCount,
        storedBytes + other.storedBytes,
        costUsd + other.costUsd);
  }
}
