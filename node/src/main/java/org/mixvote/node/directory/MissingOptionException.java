package org.mixvote.node.directory;

/** A node needs a file that was neither pinned nor given as an option. */
public final class MissingOptionException extends RuntimeException {
  MissingOptionException(NodeFile kind) {
    super("missing option " + kind.getOptionName());
  }
}
