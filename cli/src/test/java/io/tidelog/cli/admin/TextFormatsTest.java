package io.tidelog.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class TextFormatsTest {
  @Test
  void removesTheNameOfANestedExceptionClass() {
    assertEquals(
        "GET failed: Connection refused",
        TextFormats.formatCause(
            "GET failed: io.netty.channel.AbstractChannel$AnnotatedConnectException: finishConnect(..) failed with error(-111): Connection refused: /127.0.0.1:9000"));
  }
}
