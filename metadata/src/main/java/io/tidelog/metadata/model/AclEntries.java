package io.tidelog.metadata.model;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * Reads the ACLs of a cluster below {@code FeatureLevel.ACL_TABLE}. Each is an entry whose value is
 * version 0 of Kafka's AccessControlEntryRecord.
 */
public final class AclEntries {
  public static final String KEY_PREFIX = "acl.v1/";

  private static final int ID_BYTES = 16;

  private AclEntries() {}

  public static boolean isAclKey(String key) {
    return key.startsWith(KEY_PREFIX);
  }

  public static List<Acl> readAcls(Map<String, byte[]> entries) {
    return entries.entrySet().stream()
        .filter(entry -> isAclKey(entry.getKey()))
        .map(entry -> decodeAcl(entry.getValue()))
        .toList();
  }

  static Acl decodeAcl(byte[] value) {
    try {
      var input = CodedInputStream.newInstance(value);
      input.skipRawBytes(ID_BYTES);
      byte resourceType = input.readRawByte();
      String resourceName = readString(input);
      return new Acl(
          resourceType,
          input.readRawByte(),
          resourceName,
          readString(input),
          readString(input),
          input.readRawByte(),
          input.readRawByte());
    } catch (IOException e) {
      throw new UncheckedIOException("An ACL entry is malformed", e);
    }
  }

  private static String readString(CodedInputStream input) throws IOException {
    return new String(input.readRawBytes(input.readRawVarint32() - 1), StandardCharsets.UTF_8);
  }
}
