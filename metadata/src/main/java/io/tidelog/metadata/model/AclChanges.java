package io.tidelog.metadata.model;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import java.util.List;

/**
 * The ACLs of a {@link ClusterUpdate}.
 *
 * @param full whether {@code added} replaces all earlier ACLs
 */
@Since(FeatureLevel.ACL_TABLE)
public record AclChanges(boolean full, List<Acl> added, List<Acl> removed) {}
