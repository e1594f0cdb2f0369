package io.tidelog.cloud.s3;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.resolver.RoundRobinInetAddressResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Resolves host names with the JDK, which blocks, on {@code executor} instead of the event loop.
 * Each connection gets a random one of the name's addresses.
 */
final class HostResolvers extends AddressResolverGroup<InetSocketAddress> {
  private final Executor executor;

  HostResolvers(Executor executor) {
    this.executor = executor;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
    var resolver =
        new InetNameResolver(eventLoop) {
          @Override
          protected void doResolve(String host, Promise<InetAddress> promise) {
            throw new UnsupportedOperationException(
                "RoundRobinInetAddressResolver resolves all addresses");
          }

          @Override
          protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
            executor.execute(
                () -> {
                  try {
                    InetAddress[] addresses = InetAddress.getAllByName(host);
                    // The JDK lists the preferred address family first; the other may have no
                    // route.
                    promise.trySuccess(
                        Arrays.stream(addresses)
                            .filter(addresses[0].getClass()::isInstance)
                            .toList());
                  } catch (UnknownHostException e) {
                    promise.tryFailure(e);
                  }
                });
          }
        };
    return new RoundRobinInetAddressResolver(eventLoop, resolver).asAddressResolver();
  }
}
