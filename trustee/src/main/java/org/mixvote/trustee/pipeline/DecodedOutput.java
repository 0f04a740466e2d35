package org.mixvote.trustee.pipeline;

import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.ListHandle;

/** A list that was decoded from the blob {@code hash}. Its shuffle may be unlogged or invalid. */
public record DecodedOutput(Hash hash, ListHandle list) {}
