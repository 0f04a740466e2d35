package org.mixvote.cli.key;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.participant.IdentityFile;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Passphrase;
import org.mixvote.election.participant.Role;
import org.mixvote.node.directory.NodeSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands on an existing key file. */
@Command(
    name = "key",
    description = "Check a key file or its backup, sign addresses, or change the passphrase.",
    subcommands = {
      KeyCommand.Check.class,
      KeyCommand.WriteIdentity.class,
      KeyCommand.ChangePassphrase.class
    })
public final class KeyCommand {
  KeyCommand() {}

  @Command(
      name = "check",
      description =
          "Prove that a key file, such as a backup, opens and yields your published keys.")
  static final class Check implements Callable<Integer> {
    @Mixin KeyOptions key;

    @Option(
        names = "--identity",
        paramLabel = "FILE",
        description = "Compare with this identity file.")
    @Nullable Path identityFile;

    @Option(names = "--manifest", paramLabel = "FILE", description = "Compare with this manifest.")
    @Nullable Path manifestFile;

    @Option(names = "--election-id", paramLabel = "HEX", description = "That manifest's hash.")
    @Nullable Hash electionId;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      List<Identity> published = readPublishedIdentities();
      Path source = Objects.requireNonNullElse(identityFile, manifestFile);
      Identity identity = key.readKey().getIdentity();
      if (!published.contains(identity)) {
        throw new VerificationException(
            "key.identity",
            "%s yields the %s '%s' with signing key %s, which is not in %s"
                .formatted(
                    key.file,
                    identity.role(),
                    identity.name(),
                    identity.signingKey().toHex(),
                    source));
      }
      output.printResult(
          Map.of(
              "role",
              identity.role(),
              "name",
              identity.name(),
              "signing_key",
              identity.signingKey().toHex()),
          "%s works: it yields the signing and encryption keys of the %s '%s' in %s."
              .formatted(key.file, identity.role(), identity.name(), source));
      return ExitStatus.SUCCESS;
    }

    private List<Identity> readPublishedIdentities() throws IOException {
      if (identityFile != null && manifestFile == null && electionId == null) {
        return List.of(Identity.read(identityFile));
      }
      if (identityFile != null || manifestFile == null || electionId == null) {
        throw new UsageException("expected either --identity, or --manifest and --election-id");
      }
      Manifest manifest = NodeSettings.readManifest(manifestFile, electionId);
      return Arrays.stream(Role.values())
          .flatMap(role -> manifest.getParticipants(role).stream())
          .toList();
    }
  }

  @Command(name = "identity", description = "Write the identity file again, with other addresses.")
  static final class WriteIdentity implements Callable<Integer> {
    @Mixin KeyOptions key;
    @Mixin IdentityOptions identity;
    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(identity.file);
      KeyFile keyFile = key.readKey();
      IdentityFile.create(keyFile, identity.parseAddresses(keyFile.getRole())).write(identity.file);
      output.printResult(
          Map.of("identity_file", identity.file.toString()),
          "Send %s to the election officials.".formatted(identity.file));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(name = "passphrase", description = "Set, change or remove a key file's passphrase.")
  static final class ChangePassphrase implements Callable<Integer> {
    private static final String NEW_PASSPHRASE_OPTION = "--new-passphrase-file";

    @Mixin KeyOptions key;

    @Option(
        names = NEW_PASSPHRASE_OPTION,
        paramLabel = "FILE",
        description = "Read the new passphrase from this file instead of the terminal.")
    @Nullable Path newPassphraseFile;

    @Option(names = "--remove", description = "Store the key unencrypted.")
    boolean isRemoving;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      if (isRemoving && newPassphraseFile != null) {
        throw new UsageException("--remove excludes " + NEW_PASSPHRASE_OPTION);
      }
      FileTime modificationTime = Files.getLastModifiedTime(key.file);
      KeyFile keyFile = key.readKey();
      Optional<Passphrase> passphrase =
          isRemoving
              ? Optional.empty()
              : Optional.of(
                  SecretInput.readNewPassphrase(newPassphraseFile, NEW_PASSPHRASE_OPTION));
      Path lockFile = createLockFile();
      try {
        if (!Files.getLastModifiedTime(key.file).equals(modificationTime)) {
          throw new IOException(key.file + " was changed by another command; nothing was written");
        }
        keyFile.rewrite(key.file, passphrase);
      } finally {
        // A failure here must not hide which passphrase the key file has.
        lockFile.toFile().delete();
      }
      output.printResult(
          Map.of("encrypted", !isRemoving),
          "%s now has %s passphrase. Its backups are unchanged: replace them."
              .formatted(key.file, isRemoving ? "no" : "the new"));
      return ExitStatus.SUCCESS;
    }

    private Path createLockFile() throws IOException {
      Path lockFile = Path.of(key.file.toRealPath() + ".lock");
      try {
        return Files.createFile(lockFile);
      } catch (FileAlreadyExistsException exception) {
        throw new IOException(
            "another command is changing %s; if none runs, delete %s".formatted(key.file, lockFile),
            exception);
      }
    }
  }
}
