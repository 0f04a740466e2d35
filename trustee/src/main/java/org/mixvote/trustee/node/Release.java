package org.mixvote.trustee.node;

import java.util.Objects;

/** The release of this program. All nodes of an election must run the same one. */
public final class Release {
  /** The version in the jar's manifest, which classes outside a jar lack. */
  public static final String VERSION =
      Objects.requireNonNullElse(
          Release.class.getPackage().getImplementationVersion(), "unpackaged");

  private Release() {}
}
