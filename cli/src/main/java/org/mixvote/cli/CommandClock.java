package org.mixvote.cli;

import java.time.Clock;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Gives a command the clock with which the parser was created. */
@Command
public final class CommandClock {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  public Clock getClock() {
    return ((Main) command.root().userObject()).getClock();
  }
}
