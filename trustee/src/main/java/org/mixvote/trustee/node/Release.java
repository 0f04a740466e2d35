package org.mixvote.trustee.node;

import java.util.Objects;

/** The release of this program. All nodes of an election must run the same one. */
public final class Release {
  /** Distinguishes the published builds. Increase it for each. */
  private static final int BUILD_NUMBER = 4;

  /** The version in the jar's manifest, which classes outside a jar lack, and the build number. */
  public static final String VERSION =
      Objects.requireNonNullElse(
              Release.class.getPackage().getImplementationVersion(), "unpackaged")
          + "+"
          + BUILD_NUMBER;

  private Release() {}
}
