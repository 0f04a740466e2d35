package org.mixvote.testkit.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.platform.commons.support.ReflectionSupport;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.VotePhase;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.Entry;
import org.mixvote.client.statement.CredentialRecord;
import org.mixvote.common.Hash;
import org.mixvote.common.ProgressListener;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.crypto.credential.RollPart;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.tlog.cache.EntrySummary;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.Checkpoint;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.key.Signature;
import org.mixvote.tlog.merkle.MerkleFrontier;

/** Builds valid values of the formats' types from the components of their records. */
final class Samples {
  static final TestElection ELECTION = new TestElection(1, 1, 2);
  static final KeyFile KEY = ELECTION.getKey(TrusteeId.ofReplica(0));
  static final Hash HASH = ELECTION.getManifest().getElectionId();
  static final VoterCode CODE = VoterCode.derive(KEY.getSeed(), HASH, 0, 0);
  static final Ballot BALLOT =
      BallotDraft.encrypt(new BallotContext(HASH, Point.GENERATOR), Point.GENERATOR)
          .sign(0, ELECTION.getCredential(0), Optional.empty());

  private static final byte[] ENTRY = new BallotEntry(BALLOT).toEntry();
  private static final Signature SIGNATURE = KEY.getSigningKey().sign(ENTRY);
  private static final Block BLOCK =
      new Block(1, 1, HASH, List.of(Entry.of(new Tick(1).toEntry()), Entry.of(ENTRY)));
  private static final List<Object> FIXED_VALUES =
      List.of(
          1,
          1L,
          true,
          "text",
          ENTRY,
          HASH,
          BALLOT,
          SIGNATURE,
          Point.GENERATOR,
          Scalar.ONE,
          Entry.of(ENTRY),
          KEY.getSigningKey().getVerifyingKey(),
          TrusteeId.ofReplica(0),
          new Address("127.0.0.1", 1),
          URI.create("http://127.0.0.1:1"),
          BLOCK,
          MerkleFrontier.load((_, _) -> HASH, 5),
          EntrySummary.of(HASH, ENTRY),
          ELECTION.createVerifiableShare(TrusteeId.ofMixer(0), 0).share(),
          new VoteStatement(VotePhase.ROUND_CHANGE, 1, 2, BLOCK.getHash(), 1),
          RollPart.create(HASH, 0, 2, _ -> CODE, ProgressListener.NONE).getHeader(),
          MemoryBlob.of(1, ENTRY).getDescriptor(),
          new Receipt(
              ENTRY,
              1,
              List.of(HASH),
              new CertifiedCheckpoint(
                  new Checkpoint(HASH, 2, HASH), List.of(new ReplicaSignature(0, SIGNATURE)))),
          new CredentialRecord(
              Point.GENERATOR.toBytes(), Optional.empty(), Optional.empty(), Optional.empty()));

  private Samples() {}

  /** Returns values that together contain every subtype and constant that {@code type} can hold. */
  static <T> List<T> listSamples(Class<T> type) {
    return createValues(type).stream().map(type::cast).toList();
  }

  static Optional<Method> findMethod(Class<?> type, String name, int parameterCount) {
    return Stream.of(type.getDeclaredMethods(), type.getMethods())
        .flatMap(Arrays::stream)
        .filter(
            method -> method.getName().equals(name) && method.getParameterCount() == parameterCount)
        .findFirst();
  }

  /** Calls a method whatever its visibility, and rethrows its exception unwrapped. */
  static Object invokeMethod(
      Class<?> type, @Nullable Object receiver, String name, Object... arguments) {
    return Objects.requireNonNull(
        ReflectionSupport.invokeMethod(
            findMethod(type, name, arguments.length).orElseThrow(), receiver, arguments));
  }

  static Class<?> loadClass(String relativeName) {
    return ReflectionSupport.tryToLoadClass("org.mixvote." + relativeName)
        .toOptional()
        .orElseThrow();
  }

  /** Returns nothing if the constructor refuses {@code arguments}. */
  static Optional<Object> tryConstructing(Class<?> type, Object... arguments) {
    for (var constructor : type.getDeclaredConstructors()) {
      try {
        constructor.setAccessible(true);
        return Optional.of(constructor.newInstance(arguments));
      } catch (ReflectiveOperationException | IllegalArgumentException _) {
        // Another constructor may fit.
      }
    }
    return Optional.empty();
  }

  private static List<?> createValues(Type genericType) {
    if (genericType instanceof ParameterizedType container) {
      Type[] arguments = container.getActualTypeArguments();
      return createValues(arguments[arguments.length - 1]).stream()
          .map(value -> wrapValue(container.getRawType(), value))
          .toList();
    }
    Class<?> type = MethodType.methodType((Class<?>) genericType).wrap().returnType();
    List<Object> fixedValues = FIXED_VALUES.stream().filter(type::isInstance).toList();
    if (!fixedValues.isEmpty()) {
      return fixedValues;
    } else if (type.isEnum()) {
      return List.of(type.getEnumConstants());
    } else if (type.isSealed()) {
      return Arrays.stream(type.getPermittedSubclasses())
          .flatMap(subtype -> createValues(subtype).stream())
          .toList();
    }
    assertThat(type.isRecord()).as("%s needs a fixed value", type).isTrue();
    List<? extends List<?>> components =
        Arrays.stream(type.getRecordComponents())
            .map(component -> createValues(component.getGenericType()))
            .toList();
    List<Object> values = new ArrayList<>();
    for (int variant :
        IntStream.range(0, components.stream().mapToInt(List::size).max().orElse(1)).toArray()) {
      Object[] arguments =
          components.stream().map(options -> options.get(variant % options.size())).toArray();
      IntStream.range(0, 1 << arguments.length)
          .mapToObj(mask -> tryConstructing(type, clearArguments(arguments, mask)))
          .flatMap(Optional::stream)
          .findFirst()
          .ifPresent(values::add);
    }
    assertThat(values).as("%s needs a fixed value", type).isNotEmpty();
    return values;
  }

  /** Replaces the arguments that {@code mask} selects by zero or nothing, to meet an invariant. */
  private static Object[] clearArguments(Object[] arguments, int mask) {
    Object[] cleared = arguments.clone();
    for (int index = 0; index < cleared.length; index++) {
      if (((mask >> index) & 1) != 0) {
        cleared[index] =
            switch (cleared[index]) {
              case Integer _ -> Integer.valueOf(0);
              case Optional<?> _ -> Optional.empty();
              case Object other -> other;
            };
      }
    }
    return cleared;
  }

  private static Object wrapValue(Type containerType, Object value) {
    if (containerType.equals(Optional.class)) {
      return Optional.of(value);
    }
    return containerType.equals(Map.class) ? Map.of("key", value) : List.of(value);
  }
}
