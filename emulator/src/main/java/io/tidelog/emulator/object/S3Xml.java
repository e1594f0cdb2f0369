package io.tidelog.emulator.object;

import io.tidelog.emulator.object.ObjectFile.Metadata;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** The XML bodies of the S3 API. */
final class S3Xml {
  static final int MAX_KEY_COUNT = 1000;
  private static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>";

  /** The body of DeleteObjects. */
  record DeleteRequest(List<String> keys, boolean quiet) {}

  private S3Xml() {}

  static DeleteRequest parseDeleteRequest(byte[] body) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty("jdk.xml.maxElementDepth", 4);
    var keys = new ArrayList<String>();
    boolean quiet = false;
    String text = new String(body, StandardCharsets.UTF_8);
    if (text.contains("<!DOCTYPE")) {
      throw new S3Error(400, "MalformedXML", "A document type declaration is not allowed");
    }
    try {
      XMLStreamReader reader = factory.createXMLStreamReader(new StringReader(text));
      while (reader.hasNext() && keys.size() <= MAX_KEY_COUNT) {
        if (reader.next() == XMLStreamConstants.START_ELEMENT) {
          switch (reader.getLocalName()) {
            case "Key" -> keys.add(reader.getElementText());
            case "Quiet" -> quiet = Boolean.parseBoolean(reader.getElementText());
            case "Delete", "Object" -> {}
            default ->
                throw S3Error.ofNotImplemented(
                    "the element " + reader.getLocalName() + " in DeleteObjects");
          }
        }
      }
    } catch (XMLStreamException e) {
      throw new S3Error(400, "MalformedXML", "The body is not well-formed XML");
    }
    if (keys.isEmpty() || keys.size() > MAX_KEY_COUNT) {
      throw new S3Error(400, "MalformedXML", "DeleteObjects takes 1 to " + MAX_KEY_COUNT + " keys");
    }
    return new DeleteRequest(keys, quiet);
  }

  static String formatDeleteResult(DeleteRequest request) {
    return formatDocument(
        "DeleteResult",
        request.quiet()
            ? ""
            : request.keys().stream()
                .map(key -> formatParent("Deleted", formatElement("Key", key)))
                .collect(Collectors.joining()));
  }

  static String formatListing(S3Request request, List<Metadata> objects, boolean truncated) {
    boolean isUrlEncoded = request.getParameter("encoding-type", "").equals("url");
    UnaryOperator<String> keyEncoder =
        isUrlEncoded ? SdkHttpUtils::urlEncodeIgnoreSlashes : UnaryOperator.identity();
    var content =
        new StringBuilder(formatElement("Name", request.getBucket()))
            .append(formatElement("Prefix", keyEncoder.apply(request.getParameter("prefix", ""))))
            .append(isUrlEncoded ? formatElement("EncodingType", "url") : "")
            .append(formatElement("KeyCount", objects.size()))
            .append(formatElement("IsTruncated", truncated));
    if (truncated) {
      content.append(
          formatElement("NextContinuationToken", SdkHttpUtils.urlEncode(objects.getLast().key())));
    }
    for (Metadata object : objects) {
      content.append(
          formatParent(
              "Contents",
              formatElement("Key", keyEncoder.apply(object.key()))
                  + formatElement("LastModified", Instant.ofEpochMilli(object.modifiedTimeMs()))
                  + formatElement("ETag", object.etag())
                  + formatElement("Size", object.sizeBytes())));
    }
    return formatDocument("ListBucketResult", content.toString());
  }

  /** Returns the last key of the previous page. */
  static String parseContinuationToken(String token) {
    try {
      return SdkHttpUtils.urlDecode(token);
    } catch (IllegalArgumentException e) {
      throw new S3Error(400, "InvalidArgument", "Invalid continuation-token");
    }
  }

  static String formatError(S3Error error) {
    return formatDocument(
        "Error",
        formatElement("Code", error.getErrorCode())
            + formatElement("Message", String.valueOf(error.getMessage())));
  }

  private static String formatDocument(String rootName, String children) {
    return DECLARATION + formatParent(rootName, children);
  }

  private static String formatParent(String name, String children) {
    return "<" + name + ">" + children + "</" + name + ">";
  }

  private static String formatElement(String name, Object value) {
    var text = new StringBuilder();
    for (char character : value.toString().toCharArray()) {
      if (character < ' ' || character == '&' || character == '<' || character == '>') {
        text.append("&#").append((int) character).append(';');
      } else {
        text.append(character);
      }
    }
    return formatParent(name, text.toString());
  }
}
