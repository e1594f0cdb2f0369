package io.tidelog.controller.supervisor;

/** The load of a partition or a set of them: three rates per second and a partition count. */
record Load(double bytesIn, double bytesOut, double batches, double partitions) {
  static final Load ZERO = new Load(0, 0, 0, 0);
  static final Load IDLE_PARTITION = new Load(0, 0, 0, 1);

  Load addLoad(Load other) {
    return new Load(
        bytesIn + other.bytesIn,
        bytesOut + other.bytesOut,
        batches + other.batches,
        partitions + other.partitions);
  }

  Load subtractLoad(Load other) {
    return new Load(
        bytesIn - other.bytesIn,
        bytesOut - other.bytesOut,
        batches - other.batches,
        partitions - other.partitions);
  }

  Load multiplyByFactor(double factor) {
    return new Load(bytesIn * factor, bytesOut * factor, batches * factor, partitions * factor);
  }

  /** Divides each component by that of {@code unit}. */
  Load divideByUnit(Load unit) {
    return new Load(
        bytesIn / unit.bytesIn,
        bytesOut / unit.bytesOut,
        batches / unit.batches,
        partitions / unit.partitions);
  }

  /** Raises each component to at least that of {@code minimum}. */
  Load raiseTo(Load minimum) {
    return new Load(
        Math.max(bytesIn, minimum.bytesIn),
        Math.max(bytesOut, minimum.bytesOut),
        Math.max(batches, minimum.batches),
        Math.max(partitions, minimum.partitions));
  }

  /** Lowers each component to at most that of {@code maximum}. */
  Load lowerTo(Load maximum) {
    return multiplyByFactor(-1).raiseTo(maximum.multiplyByFactor(-1)).multiplyByFactor(-1);
  }

  Load withPartitions(double partitionCount) {
    return new Load(bytesIn, bytesOut, batches, partitionCount);
  }

  /** Returns the inner product of two normalized loads. */
  double computeProduct(Load other) {
    return bytesIn * other.bytesIn
        + bytesOut * other.bytesOut
        + batches * other.batches
        + partitions * other.partitions;
  }

  /** Returns the largest of the three rates of a normalized load. */
  double computeMaxRate() {
    return Math.max(bytesIn, Math.max(bytesOut, batches));
  }

  double computeMaxMagnitude() {
    return Math.max(
        Math.max(Math.abs(bytesIn), Math.abs(bytesOut)),
        Math.max(Math.abs(batches), Math.abs(partitions)));
  }
}
