package io.tidelog.metadata.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Immutable ACLs in one sorted array, which is also the brokers' index. A change copies the array,
 * 4 bytes for each ACL. See journal/decisions/acl-table.md.
 */
public final class AclSet {
  public static final AclSet EMPTY = new AclSet(new Acl[0], 0);

  private final Acl[] acls;
  private final long sizeBytes;
  private final Object generation = new Object();
  private volatile @Nullable Map<String, List<Acl>> aclsByPrincipal;

  private AclSet(Acl[] acls, long sizeBytes) {
    this.acls = acls;
    this.sizeBytes = sizeBytes;
  }

  /** Identifies this instance for a cache of decisions, which then does not retain the ACLs. */
  public Object getGeneration() {
    return generation;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public List<Acl> listAll() {
    return Collections.unmodifiableList(Arrays.asList(acls));
  }

  public boolean containsAcl(Acl acl) {
    return Arrays.binarySearch(acls, acl) >= 0;
  }

  /** Returns the ACLs of one resource pattern. A null {@code principal} selects every principal. */
  public List<Acl> findAcls(
      byte resourceType, byte patternType, String name, @Nullable String principal) {
    ToIntFunction<Acl> compareToRange =
        acl -> {
          int order = acl.compareToResource(resourceType, patternType, name);
          return order != 0 || principal == null ? order : acl.principal().compareTo(principal);
        };
    int startIndex = findFirstIndex(acl -> compareToRange.applyAsInt(acl) >= 0);
    return startIndex == acls.length || compareToRange.applyAsInt(acls[startIndex]) > 0
        ? List.of()
        : listAll().subList(startIndex, findFirstIndex(acl -> compareToRange.applyAsInt(acl) > 0));
  }

  /** The first call builds an index of all ACLs, so it must not run on a network thread. */
  public List<Acl> findAclsOfPrincipal(String principal) {
    Map<String, List<Acl>> index = aclsByPrincipal;
    if (index == null) {
      index =
          Arrays.stream(acls)
              .collect(Collectors.groupingBy(Acl::principal, Collectors.toUnmodifiableList()));
      aclsByPrincipal = index;
    }
    return index.getOrDefault(principal, List.of());
  }

  /** Returns the resource names of the given types with which {@code name} starts. */
  public List<String> findPrefixes(byte resourceType, byte patternType, String name) {
    List<String> prefixes = new ArrayList<>();
    for (int maxLength = name.length(); maxLength > 0; ) {
      String bound = name.substring(0, maxLength);
      int index =
          findFirstIndex(acl -> acl.compareToResource(resourceType, patternType, bound) > 0) - 1;
      if (index < 0 || acls[index].compareToResource(resourceType, patternType, "") < 0) {
        break;
      }
      // Every remaining prefix of name is also a prefix of the last name that is not above bound.
      String candidate = acls[index].resourceName();
      if (name.startsWith(candidate)) {
        prefixes.add(candidate);
        maxLength = candidate.length() - 1;
      } else {
        maxLength = Arrays.mismatch(candidate.toCharArray(), bound.toCharArray());
      }
    }
    return prefixes;
  }

  /** Returns this instance if both lists are empty. An ACL that is in both lists is added. */
  public AclSet applyChanges(List<Acl> added, List<Acl> removed) {
    return mergeAcls(removed, false).mergeAcls(added, true);
  }

  private AclSet mergeAcls(List<Acl> changes, boolean adds) {
    if (changes.isEmpty()) {
      return this;
    }
    var merged = new Acl[acls.length + changes.size()];
    int mergedCount = 0;
    int nextIndex = 0;
    long mergedBytes = sizeBytes;
    for (Acl change : changes.stream().sorted().distinct().toList()) {
      int foundIndex = Arrays.binarySearch(acls, nextIndex, acls.length, change);
      int precedingCount = (foundIndex < 0 ? -foundIndex - 1 : foundIndex) - nextIndex;
      System.arraycopy(acls, nextIndex, merged, mergedCount, precedingCount);
      mergedCount += precedingCount;
      nextIndex += precedingCount;
      if (foundIndex >= 0) {
        nextIndex++;
        mergedBytes -= change.computeSizeBytes();
      }
      if (adds) {
        merged[mergedCount++] = change;
        mergedBytes += change.computeSizeBytes();
      }
    }
    System.arraycopy(acls, nextIndex, merged, mergedCount, acls.length - nextIndex);
    mergedCount += acls.length - nextIndex;
    return new AclSet(
        mergedCount == merged.length ? merged : Arrays.copyOf(merged, mergedCount), mergedBytes);
  }

  /** {@code isInSuffix} must hold for a suffix of the array, which may be empty. */
  private int findFirstIndex(Predicate<Acl> isInSuffix) {
    int low = 0;
    int high = acls.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isInSuffix.test(acls[middle])) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AclSet set && Arrays.equals(acls, set.acls);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(acls);
  }
}
