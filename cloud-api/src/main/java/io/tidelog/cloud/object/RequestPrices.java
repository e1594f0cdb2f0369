package io.tidelog.cloud.object;

/** The list prices of S3 Standard requests. DELETE is free. */
public final class RequestPrices {
  /** The price of a PUT or a LIST. */
  public static final double USD_PER_WRITE_REQUEST = 0.005 / 1000;

  public static final double USD_PER_READ_REQUEST = 0.0004 / 1000;

  private RequestPrices() {}
}
