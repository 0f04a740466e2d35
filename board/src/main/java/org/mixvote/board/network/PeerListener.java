package org.mixvote.board.network;

import org.mixvote.board.message.Message;

/** Receives the events of {@link PeerLinks} on its event loop, and must not block. */
public interface PeerListener {
  void onConnected(int peerIndex);

  void onDisconnected(int peerIndex);

  /** Receives a message that retains about {@code byteCount} bytes of memory. */
  void onMessage(int peerIndex, Message message, long byteCount);
}
