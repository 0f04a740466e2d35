package org.mixvote.testkit.node;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.UnaryOperator;
import org.mixvote.cli.Main;
import org.mixvote.cli.node.MixerCommand;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.math.Point;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.trustee.TrusteeDecorator;
import org.mixvote.trustee.prover.ShuffleDraft;
import org.mixvote.trustee.prover.TrusteeProver;

/** The {@code mixvote} command with a mixer that duplicates a ballot. It needs no harness. */
public final class CheatingMixer {
  private CheatingMixer() {}

  public static void main(String[] arguments) {
    TrusteeDecorator decorator =
        new TrusteeDecorator(UnaryOperator.identity(), CheatingMixer::decorateProver);
    System.exit(Main.createCommandLine(List.of(new MixerCommand(decorator))).execute(arguments));
  }

  private static TrusteeProver decorateProver(TrusteeProver prover) {
    return (TrusteeProver)
        Proxy.newProxyInstance(
            TrusteeProver.class.getClassLoader(),
            new Class<?>[] {TrusteeProver.class},
            (_, method, arguments) -> {
              try {
                Object result = method.invoke(prover, arguments);
                return result instanceof ShuffleDraft draft ? duplicateBallot(draft) : result;
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            });
  }

  private static ShuffleDraft duplicateBallot(ShuffleDraft draft) {
    CiphertextList output = CiphertextList.decode(draft.output());
    ListTampering.alterList(
        output,
        FaultMode.DUPLICATE_CIPHERTEXT,
        /* forged= */ new Ciphertext(Point.IDENTITY, Point.IDENTITY));
    return new ShuffleDraft(output.toRecords(), draft.seed(), draft.prover());
  }
}
