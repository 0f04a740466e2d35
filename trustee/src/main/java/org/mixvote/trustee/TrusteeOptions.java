package org.mixvote.trustee;

import java.nio.file.Path;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.trustee.duty.Duty;
import org.mixvote.trustee.duty.DutyContext;

/**
 * What a trustee needs besides the board.
 *
 * @param directory the trustee's own data directory, created if absent
 * @param additionalDuties creates the duties, by name, that the trustee's role adds to the common
 *     ones
 * @param mayPostReady tells whether the trustee requests a lease in a state that admits its request
 * @param isLeaseSuspended tells whether the trustee withholds its shuffle although it holds the
 *     lease
 * @param hasSlowLink tells whether a mixer waives its first turn; constant from the close on
 */
public record TrusteeOptions(
    Manifest manifest,
    KeyFile key,
    Path directory,
    TrusteeDecorator decorator,
    Function<DutyContext, Map<String, Duty>> additionalDuties,
    Predicate<ElectionSnapshot> mayPostReady,
    Predicate<ElectionSnapshot> isLeaseSuspended,
    BooleanSupplier hasSlowLink) {}
