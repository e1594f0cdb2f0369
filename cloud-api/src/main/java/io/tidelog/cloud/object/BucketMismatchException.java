package io.tidelog.cloud.object;

/** The configured bucket, or one of its endpoints, is not the cluster's. */
public final class BucketMismatchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BucketMismatchException(String clusterId, String evidence) {
    super(
        "object.bucket and object.endpoints do not name the bucket of cluster %s: %s."
            .formatted(clusterId, evidence));
  }
}
