package org.mixvote.cli.key;

import java.io.Console;
import java.io.IOException;
import java.nio.CharBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.Terminals;
import org.mixvote.cli.UsageException;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Passphrase;
import org.mixvote.election.participant.Role;
import org.mixvote.node.directory.NodeFile;
import org.mixvote.node.directory.NodeSettings;

/** Reads key files and passphrases. A passphrase never comes from an argument. */
public final class SecretInput {
  static final String CREDENTIAL_NAME = "mixvote-passphrase";

  private SecretInput() {}

  /**
   * Reads an owner-only key file. If it is encrypted, the passphrase comes from {@code
   * passphraseFile}, or else from the systemd credential, or else from the terminal.
   */
  public static KeyFile readKey(Path keyFile, @Nullable Path passphraseFile) throws IOException {
    KeyFile key = KeyFile.read(keyFile, () -> readPassphrase(keyFile, passphraseFile));
    // Second, so that a public file that is named by mistake is reported as such.
    requireOwnerOnly(keyFile);
    return key;
  }

  /** Like {@link #readKey(Path, Path)}, and refuses the key of another role. */
  public static KeyFile readKey(Path keyFile, @Nullable Path passphraseFile, Role expectedRole)
      throws IOException {
    KeyFile key = readKey(keyFile, passphraseFile);
    if (key.getRole() != expectedRole) {
      throw new MalformedDataException(
          "%s: is a %s key, expected a %s key".formatted(keyFile, key.getRole(), expectedRole));
    }
    return key;
  }

  /** Reads the key that {@code settings} name, and may prompt for its passphrase. */
  public static KeyFile readNodeKey(NodeSettings settings, Role expectedRole) throws IOException {
    return readKey(
        settings.requireFile(NodeFile.KEY),
        settings.files().get(NodeFile.PASSPHRASE),
        expectedRole);
  }

  /** Reads {@code file}, which is the value of {@code option}, or else prompts twice. */
  static Passphrase readNewPassphrase(@Nullable Path file, String option) throws IOException {
    if (file != null) {
      return readPassphraseFile(file);
    }
    Console terminal =
        requireTerminal("there is no terminal for the new passphrase: give " + option);
    Passphrase passphrase =
        promptForPassphrase(
            terminal, "New passphrase (at least " + Passphrase.MINIMUM_LENGTH + " characters)");
    if (!passphrase.isEqualTo(promptForPassphrase(terminal, "Repeat the new passphrase"))) {
      throw new MalformedDataException("the two passphrases differ; nothing was written");
    }
    return passphrase;
  }

  private static Passphrase readPassphrase(Path keyFile, @Nullable Path passphraseFile)
      throws IOException {
    Optional<Path> file =
        Optional.ofNullable(passphraseFile)
            .or(
                () ->
                    findCredentialsDirectory()
                        .map(directory -> directory.resolve(CREDENTIAL_NAME))
                        .filter(Files::exists));
    if (file.isPresent()) {
      return readPassphraseFile(file.get());
    }
    Console terminal =
        requireTerminal(
            "%s is encrypted and there is no terminal: give --passphrase-file, or the systemd credential %s"
                .formatted(keyFile, CREDENTIAL_NAME));
    return promptForPassphrase(terminal, "Passphrase of " + keyFile);
  }

  private static Passphrase readPassphraseFile(Path file) throws IOException {
    requireOwnerOnly(file);
    return Passphrase.read(file);
  }

  private static Console requireTerminal(String errorMessage) {
    return Terminals.findTerminal()
        .orElseThrow(
            () ->
                new UsageException(
                    errorMessage + ". A prompt needs a terminal as standard input and output"));
  }

  private static Passphrase promptForPassphrase(Console terminal, String prompt)
      throws IOException {
    char[] characters = terminal.readPassword(Locale.ROOT, "%s: ", prompt);
    if (characters == null) {
      throw new IOException("the input ended before the passphrase");
    }
    return Passphrase.of(CharBuffer.wrap(characters));
  }

  private static void requireOwnerOnly(Path file) throws IOException {
    // systemd can grant a credential through an ACL, whose mask appears as group permissions.
    if (findCredentialsDirectory()
        .filter(file.toAbsolutePath().normalize()::startsWith)
        .isPresent()) {
      return;
    }
    String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
    if (!permissions.endsWith("------")) {
      throw new IOException(
          "%s is secret, but its permissions %s admit other users: run 'chmod 600 %s'"
              .formatted(file, permissions, file));
    }
  }

  private static Optional<Path> findCredentialsDirectory() {
    return Optional.ofNullable(System.getenv("CREDENTIALS_DIRECTORY")).map(Path::of);
  }
}
