package org.mixvote.rehearsal.cluster;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.ObjectName;

/** Steers the JIT compiler of the launcher, which learns the cluster's size only once it runs. */
public final class CompilerDirectives {
  private static final String ARITHMETIC_ONLY =
      """
      [{match: ["org/mixvote/math/*.*", "sun/security/provider/*.*"], c2: {Exclude: false}},
       {match: "*.*", c2: {Exclude: true}}]
      """;

  private CompilerDirectives() {}

  /**
   * For a short run, reserves this whole process's optimizing compiler for arithmetic and hashes
   * (journal/decisions/rehearsal-start-up.md).
   */
  public static void restrictForShortRun(ClusterSizing sizing) throws IOException {
    if (!sizing.isShortRun()) {
      return;
    }
    Path file = Files.writeString(Files.createTempFile("mixvote-", ".json"), ARITHMETIC_ONLY);
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "compilerDirectivesAdd",
              new Object[] {new String[] {'"' + file.toString() + '"'}},
              new String[] {String[].class.getName()});
    } catch (JMException exception) {
      throw new IOException("cannot add compiler directives from " + file, exception);
    } finally {
      Files.delete(file);
    }
  }
}
