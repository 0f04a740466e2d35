package org.mixvote.election.participant;

import static org.mixvote.election.json.Constraints.requireText;

import java.io.IOException;
import java.nio.file.Path;
import org.mixvote.common.MalformedDataException;
import org.mixvote.math.Point;
import org.mixvote.tlog.key.VerifyingKey;

/**
 * What a participant publishes about itself, and the manifest lists.
 *
 * @param name the display name of the operator
 * @param encryptionKey the key to which dealers encrypt this participant's shares
 */
public record Identity(Role role, String name, VerifyingKey signingKey, Point encryptionKey) {
  private static final int MAXIMUM_NAME_LENGTH = 200;

  public Identity {
    requireText("name", name, MAXIMUM_NAME_LENGTH);
    if (name.contains("\n")) {
      throw new MalformedDataException("name contains a line feed");
    }
    if (encryptionKey.isIdentity()) {
      throw new MalformedDataException("encryption_key of " + name + " is the identity point");
    }
  }

  public static Identity read(Path file) throws IOException {
    return IdentityFile.read(file).identity();
  }

  public void write(Path file) throws IOException {
    IdentityFile.of(this).write(file);
  }
}
