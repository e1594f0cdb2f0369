package io.tidelog.metadata.state;

import static io.tidelog.metadata.state.CommandRefusedException.requireCondition;

import io.tidelog.metadata.model.Acl;
import io.tidelog.metadata.model.AclChanges;
import io.tidelog.metadata.model.AclSet;
import io.tidelog.metadata.protocol.CommandResult.Status;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The ACLs from {@code FeatureLevel.ACL_TABLE}, and their recent changes. Only commands mutate. */
final class AclTable {
  private static final int MAX_CHANGE_COUNT = 50_000;

  private final ChangeTracker changes;
  private final ChangeLog<Acl> changedAcls = new ChangeLog<>(() -> MAX_CHANGE_COUNT);
  private AclSet acls = AclSet.EMPTY;
  private long loadVersion;

  AclTable(ChangeTracker changes) {
    this.changes = changes;
  }

  AclSet getAcls() {
    return acls;
  }

  /** Adds ACLs that brokers receive only together with all others. */
  void loadAcls(List<Acl> initialAcls) {
    loadVersion = changes.getVersion();
    acls = acls.applyChanges(initialAcls, List.of());
  }

  void updateAcls(List<Acl> added, List<Acl> removed, int maxBytes) {
    AclSet updated = acls.applyChanges(added, removed);
    requireCondition(
        updated.getSizeBytes() <= Math.max(maxBytes, acls.getSizeBytes()),
        Status.INVALID,
        "The ACLs would take %d bytes; the maximum is %d. Delete ACLs, or replace them with prefixed ones.",
        updated.getSizeBytes(),
        maxBytes);
    acls = updated;
    added.forEach(acl -> changedAcls.recordChange(acl, changes.getVersion()));
    removed.forEach(acl -> changedAcls.recordChange(acl, changes.getVersion()));
  }

  /** Returns null if the update needs no ACLs from this table. */
  @Nullable AclChanges findChanges(long knownVersion, boolean full) {
    if (full || knownVersion < loadVersion || !changedAcls.isCompleteAfter(knownVersion)) {
      return new AclChanges(true, acls.listAll(), List.of());
    }
    List<Acl> changed = changedAcls.getKeysAfter(knownVersion);
    return changed.isEmpty()
        ? null
        : new AclChanges(
            false,
            changed.stream().filter(acls::containsAcl).toList(),
            changed.stream().filter(Predicate.not(acls::containsAcl)).toList());
  }
}
