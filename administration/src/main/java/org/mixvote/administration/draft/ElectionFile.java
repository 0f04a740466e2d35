package org.mixvote.administration.draft;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOFunction;
import org.mixvote.administration.input.Document;
import org.mixvote.administration.translation.TranslationFile;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.ballot.AnswerCodec;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.Choice;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.manifest.Presentation;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.manifest.ShuffleSettings;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.Identity;

/** The TOML file in which officials describe an election. A draft keeps only its UTC offsets. */
public record ElectionFile(ElectionDraft draft, ZoneId openingZone, ZoneId closingZone) {
  private static final int MAXIMUM_IDENTITY_FILE_COUNT = 1000;

  /** The longest title that a letter prints legibly. */
  private static final int MAXIMUM_TITLE_LENGTH = 600;

  private static final int MAXIMUM_HELPLINE_LENGTH = 300;

  private static final List<String> KEYS =
      List.of(
          "title",
          "roll_size",
          "opening_time",
          "closing_time",
          "revoting_allowed",
          "replicas",
          "mixers",
          "registrars",
          "revote_interval_ms",
          "minimum_ballot_count",
          "rehearsal",
          "key_deadline",
          "suspension_window_ms",
          "embargo_time",
          "shuffle_proof",
          "round_limit",
          "allowance_ms",
          "questions",
          "helpline",
          "translations",
          "timeouts",
          "cascade");

  public static ElectionFile from(ElectionDraft draft) {
    return new ElectionFile(
        draft, draft.rules().openingTime().getOffset(), draft.rules().closingTime().getOffset());
  }

  /** Reads {@code file}, and gives its draft a fresh nonce. */
  public static ElectionFile read(Path file) throws IOException {
    return Document.parseFile(
        file,
        new TomlMapper(),
        root -> {
          root.requireKnownKeys(KEYS);
          ZonedDateTime openingTime = parseTime(root.getField("opening_time"));
          ZonedDateTime closingTime = parseTime(root.getField("closing_time"));
          ElectionDraft draft =
              ElectionDraft.create(
                  parseText(root.getField("title"), MAXIMUM_TITLE_LENGTH),
                  root.getField("questions").toList(1, AnswerCodec.MAXIMUM_QUESTION_COUNT).stream()
                      .map(ElectionFile::parseQuestion)
                      .toList(),
                  root.getField("roll_size").toInteger(1, Roll.MAXIMUM_SIZE),
                  parseRules(root, openingTime, closingTime),
                  new ElectionDraft.Participants(
                      readIdentities(file, root.getField("replicas")),
                      readIdentities(file, root.getField("mixers")),
                      readIdentities(file, root.getField("registrars"))));
          return new ElectionFile(
              draft.withPresentation(parsePresentation(file, root)),
              openingTime.getZone(),
              closingTime.getZone());
        });
  }

  private static ZonedDateTime parseTime(Document value) {
    return ElectionTimes.parseTime(value.toText(), value::createError);
  }

  private static ElectionDraft.Rules parseRules(
      Document root, ZonedDateTime openingTime, ZonedDateTime closingTime) {
    boolean isRehearsal = root.findField("rehearsal").map(Document::toBoolean).orElse(false);
    return new ElectionDraft.Rules(
        openingTime.toOffsetDateTime(),
        closingTime.toOffsetDateTime(),
        root.getField("revoting_allowed").toBoolean(),
        root.findField("revote_interval_ms")
            .map(value -> (long) value.toInteger(0, Integer.MAX_VALUE))
            .orElse(ManifestBuilder.DEFAULT_REVOTE_INTERVAL_MS),
        root.findField("minimum_ballot_count")
            .map(value -> value.toInteger(0, Integer.MAX_VALUE))
            .orElse(ManifestBuilder.DEFAULT_MINIMUM_BALLOT_COUNT),
        isRehearsal,
        root.findField("timeouts").map(ElectionFile::parseTimeouts).orElse(Timeouts.DEFAULT),
        parseRuleSettings(root, openingTime.toOffsetDateTime(), isRehearsal));
  }

  private static RuleSettings parseRuleSettings(
      Document root, OffsetDateTime openingTime, boolean isRehearsal) {
    RuleSettings defaults =
        isRehearsal
            ? RuleSettings.createForRehearsal(openingTime)
            : RuleSettings.createDefault(openingTime);
    CascadeSettings cascade =
        CascadeSettings.createDefault(root.getField("roll_size").toInteger(1, Roll.MAXIMUM_SIZE));
    return new RuleSettings(
        root.findField("key_deadline")
            .map(value -> parseTime(value).toOffsetDateTime())
            .orElse(defaults.keyDeadline()),
        root.findField("suspension_window_ms")
            .map(value -> (long) value.toInteger(0, Integer.MAX_VALUE))
            .orElse(defaults.suspensionWindowMs()),
        root.findField("cascade")
            .map(value -> applyOverrides(value, cascade, CascadeSettings.class))
            .orElse(cascade),
        defaults.verifiableShares(),
        parseShuffleSettings(root),
        root.findField("allowance_ms")
            .map(value -> (long) value.toInteger(0, Integer.MAX_VALUE))
            .orElse(null),
        root.findField("embargo_time")
            .map(value -> parseTime(value).toOffsetDateTime())
            .orElse(null));
  }

  private static ShuffleSettings parseShuffleSettings(Document root) {
    return ShuffleSettings.applyDefaults(
        root.findField("shuffle_proof").map(Document::toText),
        root.findField("round_limit")
            .map(value -> value.toInteger(0, ShuffleScheme.BayerGroth.MAXIMUM_ROUND_LIMIT)));
  }

  /** Returns {@code defaults}, a record of integers, with the values of {@code overrides}. */
  private static <T extends Record> T applyOverrides(
      Document overrides, T defaults, Class<T> type) {
    ObjectNode values = Json.decode(Json.encode(defaults), ObjectNode.class);
    List<String> keys = values.properties().stream().map(Map.Entry::getKey).toList();
    overrides.requireKnownKeys(keys);
    for (String key : keys) {
      overrides
          .findField(key)
          .ifPresent(value -> values.put(key, value.toInteger(0, Integer.MAX_VALUE)));
    }
    return Json.decode(Json.encode(values), type);
  }

  private static Timeouts parseTimeouts(Document overrides) {
    Timeouts parsed = applyOverrides(overrides, Timeouts.DEFAULT, Timeouts.class);
    return overrides.findField("maximum_tick_gap_ms").isPresent()
        ? parsed
        : parsed.withMinimumTickGap();
  }

  private static Presentation parsePresentation(Path electionFile, Document root) {
    SortedMap<String, SortedMap<String, String>> translations = new TreeMap<>();
    root.findField("translations")
        .ifPresent(
            paths ->
                paths
                    .listKeys()
                    .forEach(
                        tag ->
                            translations.put(
                                tag,
                                readFile(
                                    electionFile,
                                    paths.getField(tag),
                                    TranslationFile::readTexts))));
    return new Presentation(
        root.findField("helpline")
            .map(text -> parseText(text, MAXIMUM_HELPLINE_LENGTH))
            .orElse(null),
        translations);
  }

  private static Question parseQuestion(Document question) {
    question.requireKnownKeys(List.of("id", "text", "explanation", "choices"));
    String id = question.getField("id").toText();
    try {
      return new Question(
          id,
          parseText(question.getField("text")),
          question.findField("explanation").map(ElectionFile::parseText).orElse(null),
          question.getField("choices").toList(1, AnswerCodec.MAXIMUM_CHOICE_COUNT).stream()
              .map(ElectionFile::parseChoice)
              .toList());
    } catch (MalformedDataException exception) {
      throw new MalformedDataException(
          "question %s: %s".formatted(id, exception.getMessage()), exception);
    }
  }

  private static Choice parseChoice(Document choice) {
    if (choice.isText()) {
      return new Choice(choice.toText(), parseText(choice));
    }
    choice.requireKnownKeys(List.of("id", "text"));
    return new Choice(choice.getField("id").toText(), parseText(choice.getField("text")));
  }

  private static LocalizedText parseText(Document text) {
    return parseText(text, LocalizedText.MAXIMUM_LENGTH);
  }

  private static LocalizedText parseText(Document text, int maximumLength) {
    return text.isText()
        ? LocalizedText.ofEnglish(parseTranslation(text, maximumLength))
        : LocalizedText.of(
            text.listKeys().stream()
                .collect(
                    Collectors.toMap(
                        tag -> tag, tag -> parseTranslation(text.getField(tag), maximumLength))));
  }

  /** A tab, which word processors put after a list's number, becomes a space. */
  private static String parseTranslation(Document value, int maximumLength) {
    String text = value.toText().replace('\t', ' ');
    Constraints.requireText(value.getPath(), text, maximumLength);
    return text;
  }

  private static List<Identity> readIdentities(Path electionFile, Document paths) {
    return paths.toList(1, MAXIMUM_IDENTITY_FILE_COUNT).stream()
        .map(path -> readFile(electionFile, path, Identity::read))
        .toList();
  }

  private static <T> T readFile(Path electionFile, Document path, IOFunction<Path, T> reader) {
    try {
      return reader.apply(electionFile.resolveSibling(path.toText()));
    } catch (InvalidPathException _) {
      throw path.createError("a file path");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
