package io.tidelog.cli.http;

import java.io.IOException;

/** Answers HTTP requests. It may block, and may throw {@link HttpException}. */
public interface WebHandler {
  WebResponse handleRequest(WebRequest request) throws IOException;
}
