package org.mixvote.administration.letters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.output.PrivateFiles;
import org.mixvote.administration.proposal.ReissueProposal;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.administration.registrar.ReissueHistory;
import org.mixvote.administration.translation.LetterLanguage;
import org.mixvote.administration.voters.BatchPipeline;
import org.mixvote.administration.voters.NumberedVoter;
import org.mixvote.administration.voters.ValueCounts;
import org.mixvote.administration.voters.Voter;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.math.Parallelism;
import org.mixvote.tlog.checkpoint.Receipt;

/** Writes letters to owner-only files, formatting them on all cores. */
public final class LetterWriter {
  /** Below the 1,048,576 rows after which spreadsheets truncate a file. */
  public static final int MAXIMUM_BATCH_SIZE = 1_000_000;

  private static final int FIRST_NON_LATIN_CODE_POINT = 0x370;
  private static final Pattern LANGUAGE_CODE = Pattern.compile("[a-z]{2,3}");
  private static final int CHUNK_SIZE = 4096;
  private static final int MINIMUM_RANGE_SIZE = 16;

  /**
   * The letters that were written.
   *
   * @param firstVoterByScript letters to proofread: a missing font prints empty boxes
   * @param fallbackCounts by the voter's language, the letters in {@code fallbackLanguage} instead
   */
  public record Summary(
      int letterCount,
      int fileCount,
      Map<String, Integer> firstVoterByScript,
      String fallbackLanguage,
      Map<String, Long> fallbackCounts) {}

  private final RegistrarDirectory source;
  private final Mailing mailing;
  private final LetterFormat format;
  private final List<LetterLanguage> languages;
  private final String linkPrefix;

  public LetterWriter(RegistrarDirectory source, Mailing mailing, LetterFormat format)
      throws IOException {
    source.requireManifest(mailing.manifest());
    this.source = source;
    this.mailing = mailing;
    this.format = format;
    languages = LetterLanguage.listOffered(mailing.manifest());
    URI pageUrl = mailing.addresses().page();
    linkPrefix =
        pageUrl.toASCIIString()
            + (pageUrl.getRawPath().isEmpty() && pageUrl.getRawQuery() == null ? "/" : "")
            + "#election="
            + mailing.manifest().getElectionId();
  }

  public int getDefaultBatchSize() {
    return format.getDefaultBatchSize();
  }

  /** Writes the latest letter of each voter in {@code rollIndexes} to a new directory. */
  public Summary writeBatches(
      BitSet rollIndexes, int batchSize, Path outputDirectory, IntConsumer progressListener)
      throws IOException {
    Map<Integer, ReissueHistory.Replacement> replacements = readReplacements(rollIndexes);
    requireUnambiguousAddresses(replacements);
    PrivateFiles.createDirectory(outputDirectory);
    Map<String, Integer> firstVoterByScript = new TreeMap<>();
    ValueCounts fallbacks = new ValueCounts(Voter.MAXIMUM_COUNTED_LANGUAGE_COUNT);
    AtomicInteger writtenCount = new AtomicInteger();
    Set<String> usedTags = new HashSet<>();
    int lastRollIndex = rollIndexes.length() - 1;
    try (BatchPipeline<NumberedVoter> pipeline =
        new BatchPipeline<>(
            batch -> {
              writeBatch(batch, replacements, outputDirectory);
              progressListener.accept(writtenCount.addAndGet(batch.size()));
            })) {
      source
          .getVoters()
          .readVoters(
              rollIndexes::get,
              entry -> {
                recordScripts(
                    entry.voter().name() + entry.voter().addressLines(),
                    entry.rollIndex(),
                    firstVoterByScript);
                LetterLanguage language = selectLanguage(entry.voter());
                if (usedTags.add(language.getTag())) {
                  recordScripts(
                      language.formatMessage("cast"), entry.rollIndex(), firstVoterByScript);
                }
                if (lacksLanguage(entry.voter())) {
                  fallbacks.addValue(entry.voter().language());
                }
                if (pipeline.addElement(entry) == batchSize || entry.rollIndex() == lastRollIndex) {
                  pipeline.submitBatch();
                }
              });
    }
    return new Summary(
        writtenCount.get(),
        Math.ceilDiv(writtenCount.get(), batchSize),
        firstVoterByScript,
        mailing.defaultLanguage().getTag(),
        fallbacks.toMap());
  }

  /** Returns whether {@code voter} has a language in which no letter can be printed. */
  public boolean lacksLanguage(Voter voter) {
    return !voter.language().isEmpty()
        && LetterLanguage.findLanguage(languages, voter.language()).isEmpty();
  }

  /**
   * Writes the letter for the reissue in the verified {@code receipt}, and returns its recipient.
   */
  public NumberedVoter writeReissuedLetter(Receipt receipt, Optional<String> newAddress, Path file)
      throws IOException {
    ReissueProposal reissue = ReissueProposal.fromReceipt(mailing.manifest(), receipt);
    int rollIndex = reissue.voterNumber();
    NumberedVoter registered = source.getVoters().readVoter(rollIndex);
    Voter voter = registered.voter();
    ReissueHistory.Replacement latest = source.getReissueHistory().readHistory(rollIndex).latest();
    if (latest != null) {
      if (latest.logIndex() > receipt.getIndex()) {
        throw new VerificationException(
            "reissue.superseded",
            "the reissue in log entry %s has revoked the codes of log entry %s; use its receipt"
                .formatted(latest.logIndex(), receipt.getIndex()));
      }
      if (newAddress.isEmpty()) {
        requireUnambiguousAddresses(Map.of(rollIndex, latest));
      }
      voter = latest.applyAddress(registered).voter();
    }
    NumberedVoter recipient =
        new NumberedVoter(rollIndex, newAddress.map(voter::withAddress).orElse(voter));
    ReissueHistory.Replacement replacement =
        new ReissueHistory.Replacement(
            receipt.getIndex(),
            reissue.replacedKey(),
            ((ReissueEntry) ElectionEntry.fromEntry(receipt.getEntry())).computeNewKey(),
            newAddress.isPresent()
                ? recipient.voter().addressLines()
                : latest == null ? List.of() : latest.addressLines(),
            registered.voter().addressLines());
    source.getReissueHistory().recordLetter(rollIndex, replacement);
    writeFile(file, List.of(recipient), entry -> createLatestLetter(entry, replacement));
    return recipient;
  }

  private Map<Integer, ReissueHistory.Replacement> readReplacements(BitSet rollIndexes)
      throws IOException {
    Map<Integer, ReissueHistory.Replacement> replacements = new HashMap<>();
    for (int rollIndex : source.getReissueHistory().listRollIndexes()) {
      ReissueHistory.Replacement latest =
          source.getReissueHistory().readHistory(rollIndex).latest();
      if (latest != null && rollIndexes.get(rollIndex)) {
        replacements.put(rollIndex, latest);
      }
    }
    return replacements;
  }

  private void requireUnambiguousAddresses(Map<Integer, ReissueHistory.Replacement> replacements)
      throws IOException {
    if (replacements.values().stream().allMatch(latest -> latest.addressLines().isEmpty())) {
      return;
    }
    List<String> conflicts = new ArrayList<>();
    source
        .getVoters()
        .readVoters(
            replacements::containsKey,
            entry -> {
              ReissueHistory.Replacement latest =
                  requireNonNull(replacements.get(entry.rollIndex()));
              if (latest.hasAddressConflict(entry.voter())) {
                conflicts.add(
                    "%s; the last letter has %s"
                        .formatted(entry.formatLine(), String.join(", ", latest.addressLines())));
              }
            });
    if (!conflicts.isEmpty()) {
      throw new VerificationException(
          "reissue.address",
          "the register's address has changed since --address-line replaced it; run 'reissue letter' with the current address as --address-line. "
              + String.join(". ", conflicts));
    }
  }

  private Letter createLatestLetter(
      NumberedVoter entry, ReissueHistory.@Nullable Replacement replacement) {
    if (replacement == null) {
      return createLetter(
          entry, source.getRegistrar().deriveCode(entry.rollIndex()), OptionalLong.empty());
    }
    return createLetter(
        replacement.applyAddress(entry),
        source.getRegistrar().deriveReissuedCode(entry.rollIndex(), replacement.replacedKey()),
        OptionalLong.of(replacement.logIndex()));
  }

  private void writeBatch(
      List<NumberedVoter> batch,
      Map<Integer, ReissueHistory.Replacement> replacements,
      Path outputDirectory)
      throws IOException {
    String voterRange =
        String.format(
            Locale.ROOT, "%08d-%08d", batch.getFirst().rollIndex(), batch.getLast().rollIndex());
    writeFile(
        outputDirectory.resolve(format.formatFileName(voterRange)),
        batch,
        voter -> createLatestLetter(voter, replacements.get(voter.rollIndex())));
  }

  private static void recordScripts(
      String text, int rollIndex, Map<String, Integer> firstVoterByScript) {
    text.codePoints()
        .filter(
            codePoint ->
                codePoint >= FIRST_NON_LATIN_CODE_POINT
                    && Character.isLetter(codePoint)
                    && Character.UnicodeScript.of(codePoint) != Character.UnicodeScript.COMMON)
        .forEach(
            codePoint ->
                firstVoterByScript.putIfAbsent(
                    Character.UnicodeScript.of(codePoint).name(), rollIndex));
  }

  private LetterLanguage selectLanguage(Voter voter) {
    return LetterLanguage.findLanguage(languages, voter.language())
        .orElse(mailing.defaultLanguage());
  }

  private Letter createLetter(NumberedVoter entry, VoterCode code, OptionalLong reissueLogIndex) {
    String language = entry.voter().language();
    String languageParameter = LANGUAGE_CODE.matcher(language).matches() ? "&lang=" + language : "";
    String codeText = code.exposeText();
    // The page fills its fields in order, so each earlier registrar has an empty parameter.
    String link =
        linkPrefix
            + languageParameter
            + "&voter="
            + entry.rollIndex()
            + "&code=".repeat(mailing.getCodeNumber())
            + codeText;
    return new Letter(
        entry.rollIndex(),
        entry.voter(),
        selectLanguage(entry.voter()),
        codeText,
        link,
        reissueLogIndex);
  }

  private void writeFile(
      Path file, List<NumberedVoter> voters, Function<NumberedVoter, Letter> letterFactory)
      throws IOException {
    DurableFiles.createSecretFile(
        file,
        output -> {
          output.write(format.formatFileStart().getBytes(UTF_8));
          for (int start = 0; start < voters.size(); start += CHUNK_SIZE) {
            for (byte[] letter :
                formatChunk(
                    voters.subList(start, Math.min(voters.size(), start + CHUNK_SIZE)),
                    letterFactory)) {
              output.write(letter);
            }
          }
          output.write(format.formatFileEnd().getBytes(UTF_8));
        });
  }

  private byte[][] formatChunk(
      List<NumberedVoter> voters, Function<NumberedVoter, Letter> letterFactory) {
    byte[][] letters = new byte[voters.size()][];
    Parallelism.forEachRange(
        letters.length,
        MINIMUM_RANGE_SIZE,
        (from, to) -> {
          for (int index = from; index < to; index++) {
            letters[index] =
                format.formatLetter(letterFactory.apply(voters.get(index))).getBytes(UTF_8);
          }
        });
    return letters;
  }
}
