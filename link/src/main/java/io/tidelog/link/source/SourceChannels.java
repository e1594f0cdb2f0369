package io.tidelog.link.source;

import io.tidelog.metadata.model.LinkCredentials;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Map;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.ConnectionMode;
import org.apache.kafka.common.network.SaslChannelBuilder;
import org.apache.kafka.common.network.TransportLayer;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Builds the connections to a source with Kafka's own TLS and SASL code. */
final class SourceChannels {
  /** A batch of up to 64 MiB may follow the records that a Fetch request has asked for. */
  static final int MAX_RESPONSE_BYTES = 80 << 20;

  private SourceChannels() {}

  /** Throws KafkaException if {@code credentials} are invalid. */
  static ChannelBuilder createBuilder(LinkCredentials credentials, LogContext logContext) {
    var config = new AbstractConfig(AdminClientConfig.configDef(), credentials.properties(), false);
    SecurityProtocol protocol =
        SecurityProtocol.forName(config.getString(AdminClientConfig.SECURITY_PROTOCOL_CONFIG));
    if (protocol != SecurityProtocol.SASL_PLAINTEXT && protocol != SecurityProtocol.SASL_SSL) {
      return ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext);
    }
    String mechanism = config.getString(SaslConfigs.SASL_MECHANISM);
    Map<String, ?> values = config.values();
    var builder =
        new SaslChannelBuilder(
            ConnectionMode.CLIENT,
            Map.of(mechanism, JaasContext.loadClientContext(values)),
            protocol,
            /* listenerName= */ null,
            /* isInterBrokerListener= */ false,
            mechanism,
            /* credentialCache= */ null,
            /* tokenCache= */ null,
            /* sslClientAuthOverride= */ null,
            Time.SYSTEM,
            logContext,
            /* apiVersionSupplier= */ null) {
          @Override
          protected TransportLayer buildTransportLayer(
              String id, SelectionKey key, SocketChannel socket, ChannelMetadataRegistry registry)
              throws IOException {
            return SizeCheck.wrapTransport(super.buildTransportLayer(id, key, socket, registry));
          }
        };
    builder.configure(values);
    return builder;
  }

  /**
   * Kafka's SASL client allocates heap for any size that precedes a response, such as the 350 MB
   * that a TLS alert reads as. This follows a connection's responses, and refuses such a size.
   */
  private static final class SizeCheck implements InvocationHandler {
    private static final int MAX_FIRST_RESPONSE_BYTES = 1 << 20;

    private final TransportLayer transport;
    private final ByteBuffer sizeField = ByteBuffer.allocate(Integer.BYTES);
    private int maxBytes = MAX_FIRST_RESPONSE_BYTES;
    private int remainingBytes;

    private SizeCheck(TransportLayer transport) {
      this.transport = transport;
    }

    static TransportLayer wrapTransport(TransportLayer transport) {
      return (TransportLayer)
          Proxy.newProxyInstance(
              TransportLayer.class.getClassLoader(),
              new Class<?>[] {TransportLayer.class},
              new SizeCheck(transport));
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      if (method.getName().equals("read") && arguments[0] instanceof ByteBuffer target) {
        return readBytes(target);
      }
      try {
        return method.invoke(transport, arguments);
      } catch (InvocationTargetException e) {
        throw e.getTargetException();
      }
    }

    /** Kafka reads each size field and each body into a buffer of its own. */
    private int readBytes(ByteBuffer target) throws IOException {
      int startIndex = target.position();
      int count = transport.read(target);
      if (count > 0 && remainingBytes > 0) {
        remainingBytes -= count;
      } else if (count > 0 && !sizeField.put(target.slice(startIndex, count)).hasRemaining()) {
        remainingBytes = sizeField.clear().getInt(0);
        if (remainingBytes < 0 || remainingBytes > maxBytes) {
          throw new IOException(
              "The response has sizeBytes=%d, and the maximum is %d. Check security.protocol"
                  .formatted(remainingBytes, maxBytes));
        }
        maxBytes = MAX_RESPONSE_BYTES;
      }
      return count;
    }
  }
}
