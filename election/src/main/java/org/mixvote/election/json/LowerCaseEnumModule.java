package org.mixvote.election.json;

import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializerBase;
import java.util.Locale;

/** Writes enum constants in lower case. Jackson's own feature for this uses the default locale. */
public final class LowerCaseEnumModule extends SimpleModule {
  public LowerCaseEnumModule() {
    addSerializer(
        Enum.class,
        new ToStringSerializerBase(Enum.class) {
          @Override
          public String valueToString(Object value) {
            return ((Enum<?>) value).name().toLowerCase(Locale.ROOT);
          }
        });
  }
}
