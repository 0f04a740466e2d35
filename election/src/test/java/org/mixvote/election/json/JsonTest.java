package org.mixvote.election.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.participant.Role;

class JsonTest {
  record Item(int itemCount, boolean isReady, Role role, @Nullable String note) {
    public int getDerivedValue() {
      return 2 * itemCount;
    }
  }

  record Container(List<Item> items, Hash hash) {}

  private static final String ITEM = "{\"item_count\":3,\"is_ready\":true,\"role\":\"mixer\"}";
  private static final String DOCUMENT =
      "{\"items\":[" + ITEM + "],\"hash\":\"" + Hash.compute() + "\"}";

  @Test
  void mapsExactlyTheRecordComponents() {
    Container container =
        new Container(List.of(new Item(3, true, Role.MIXER, null)), Hash.compute());
    assertThat(new String(Json.encode(container), UTF_8)).isEqualTo(DOCUMENT);
    assertThat(Json.decode(Json.encodePretty(container), Container.class)).isEqualTo(container);
    assertThat(Json.decode(("\ufeff" + DOCUMENT).getBytes(UTF_8), Container.class))
        .isEqualTo(container);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "item_count":3,  | ''                              | missing value for key item_count
      "mixer"          | null                            | missing value for key role
      :3               | :3.5                            | $.items[0].item_count, line 1
      :3               | :"3"                            | $.items[0].item_count
      :3               | :3.0                            | expected an integer, without quotes or a decimal point
      :3               | :"4"                            | expected an integer, without quotes or a decimal point
      :3               | :3 /* three */                  | JSON allows no comments
      {"items"         | ```json {"items"                | expected one JSON object and no other text
      "item_count":3   | "item_count":3,"item_count":4   | Duplicate
      "item_count":3   | "item_count":3,"extra":4        | unknown key extra
      "hash":"e3       | "hash":"zz                      | 64 hexadecimal digits
      [{               | [null,{                         | missing value
      """)
  void refusesDefectsByName(String original, String replacement, String reason) {
    byte[] bytes = DOCUMENT.replace(original, replacement).getBytes(UTF_8);
    assertThatThrownBy(() -> Json.decode(bytes, Container.class))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "[]", ITEM + "{}"})
  void refusesAnythingButOneObject(String text) {
    assertThatThrownBy(() -> Json.decode(text.getBytes(UTF_8), Item.class))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void ignoresUnknownKeysOnRequest() {
    byte[] bytes = ITEM.replace("{", "{\"extra\":[1],").getBytes(UTF_8);
    assertThat(Json.decodeIgnoringUnknownKeys(bytes, Item.class).itemCount()).isEqualTo(3);
  }
}
