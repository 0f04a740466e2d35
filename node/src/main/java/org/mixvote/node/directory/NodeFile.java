package org.mixvote.node.directory;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The input files of a node, each with its option. */
public enum NodeFile {
  MANIFEST("--manifest", "manifest.json"),
  ROLL("--roll", "roll.bin"),
  VOTING_PAGE("--voting-page", "voting-page.html"),
  KEY("--key", null),
  PASSPHRASE("--passphrase-file", null),
  ADDRESSES("--addresses", null),
  CERTIFICATE("--certificate", null),
  CERTIFICATE_KEY("--certificate-key", null);

  private final String optionName;
  private final @Nullable String copyName;

  NodeFile(String optionName, @Nullable String copyName) {
    this.optionName = optionName;
    this.copyName = copyName;
  }

  String getOptionName() {
    return optionName;
  }

  /** Tells whether this is a secret that the operator may supply through a pipe at every start. */
  boolean isSuppliedAtStart() {
    return this == KEY || this == PASSPHRASE;
  }

  /** Returns the name of the pinned copy. Secret files and files that may change are not copied. */
  Optional<String> findCopyName() {
    return Optional.ofNullable(copyName);
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
