package org.mixvote.cli.key;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.election.participant.IdentityFile;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.NodeAddresses;
import org.mixvote.election.participant.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates a participant's keys. */
@Command(name = "keygen", description = "Create a secret key file and its public identity file.")
public final class KeygenCommand implements Callable<Integer> {
  @Option(
      names = "--role",
      required = true,
      paramLabel = "ROLE",
      description = "replica, mixer or registrar.")
  Role role;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Your organisation's public name.")
  String name;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "The secret file to create.")
  Path keyFile;

  @Mixin IdentityOptions identity;

  @Option(
      names = "--encrypt",
      description = "Encrypt the key with a passphrase. --passphrase-file implies this.")
  boolean isEncrypted;

  @Mixin PassphraseOption passphrase;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    OutputFiles.prepareNewFiles(keyFile, identity.file);
    Optional<NodeAddresses> addresses = identity.parseAddresses(role);
    KeyFile key = KeyFile.generate(role, name);
    key.write(
        keyFile,
        isEncrypted || passphrase.getFile() != null
            ? Optional.of(
                SecretInput.readNewPassphrase(passphrase.getFile(), PassphraseOption.NAME))
            : Optional.empty());
    IdentityFile.create(key, addresses).write(identity.file);
    String signingKey = key.getIdentity().signingKey().toHex();
    output.printResult(
        Map.of("signing_key", signingKey),
        """
        Keep %s secret. Back it up, and test the copy with 'mixvote key check'.
        Send %s to the election officials. Its public signing key is
        %s
        """
            .formatted(keyFile, identity.file, signingKey));
    return ExitStatus.SUCCESS;
  }
}
