package io.tidelog.common;

import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Stored;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The volume services of a cluster. A service's index is part of its volumes' ids, so it is never
 * reused. The settings name the first services, and the controllers' state has the list once an
 * operator has changed it, as one of the entries that every broker receives.
 *
 * @param changeCount 0 for a list that only comes from the settings
 */
@Stored("volume-services")
public record VolumeServiceList(long changeCount, List<Member> members) {
  public static final VolumeServiceList EMPTY = new VolumeServiceList(0, List.of());

  private static final String ENTRY_KEY = "volume-services.v1";
  private static final RecordCodec<VolumeServiceList> CODEC =
      RecordCodec.of(VolumeServiceList.class);

  /** Whether a service is in use. */
  public enum Phase {
    ACTIVE,
    /** It gets no new volumes, and its WALs and mirror volumes are replaced. */
    DRAINING,
    /** Nothing needs its volumes, which count as deleted. This is final. */
    REMOVED
  }

  /** One service. {@code zone} may be empty. */
  public record Member(Address address, String zone, Phase phase) {
    public Member withPhase(Phase newPhase) {
      return new Member(address, zone, newPhase);
    }
  }

  public static VolumeServiceList readEntry(Map<String, byte[]> entries) {
    byte[] value = entries.get(ENTRY_KEY);
    return value == null ? EMPTY : CODEC.decodeValue(value);
  }

  public Map<String, byte[]> createEntry() {
    return Map.of(ENTRY_KEY, CODEC.encodeValue(this));
  }

  /**
   * Combines this stored list with a process's {@code configured} one. The settings decide how to
   * reach a service, so that one can move. They are ignored where they name another index's
   * service, as after an operator has deleted a removed service from them.
   */
  public VolumeServiceList applySettings(VolumeServiceList configured) {
    List<Member> result = new ArrayList<>(members);
    for (int index = 0; index < configured.members.size(); index++) {
      Member setting = configured.members.get(index);
      Member stored = index < members.size() ? members.get(index) : null;
      boolean known = hasAddress(setting.address);
      if (stored == null) {
        result.add(known ? setting.withPhase(Phase.REMOVED) : setting);
      } else if (!known || stored.address.equals(setting.address)) {
        String zone = setting.zone.isEmpty() ? stored.zone : setting.zone;
        result.set(index, new Member(setting.address, zone, stored.phase));
      }
    }
    return new VolumeServiceList(changeCount, List.copyOf(result));
  }

  public boolean hasAddress(Address address) {
    return members.stream().anyMatch(member -> member.address.equals(address));
  }

  /** Returns the next list, in which {@code members} replace the current ones. */
  public VolumeServiceList withMembers(List<Member> newMembers) {
    return new VolumeServiceList(changeCount + 1, List.copyOf(newMembers));
  }

  /** Returns the indexes of the services in {@code phase}, as service ids. */
  public Set<String> listServiceIds(Phase phase) {
    Set<String> serviceIds = new TreeSet<>();
    IntStream.range(0, members.size())
        .filter(index -> members.get(index).phase == phase)
        .forEach(index -> serviceIds.add(String.valueOf(index)));
    return serviceIds;
  }

  /** Returns the zone of each service that has not been removed, in the order of their indexes. */
  public Map<String, String> getZoneByServiceId() {
    Map<String, String> zones = new LinkedHashMap<>();
    for (int index = 0; index < members.size(); index++) {
      if (members.get(index).phase != Phase.REMOVED) {
        zones.put(String.valueOf(index), members.get(index).zone);
      }
    }
    return zones;
  }
}
