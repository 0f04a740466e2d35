import { useMemo } from "preact/hooks";
import { encode } from "uqr";
import { hex } from "../../protocol/encoding";
import type { Election } from "../../protocol/manifest";
import { buildFragment, isLocalCopy } from "../location";
import { getLanguage, getText } from "../text";

const TARGETS = {
  tracking: { page: "check", name: "trackingCode" },
  opening: { page: "test", name: "challenge.code" },
} as const;

/**
 * A link to this page with `code`. A local copy shows the bare code, because any link would give
 * the code to the script of a host that its user does not trust.
 */
export function QrCode({
  election,
  type,
  code,
}: {
  election: Election;
  type: keyof typeof TARGETS;
  code: string;
}) {
  const { page, name } = TARGETS[type];
  const fragment = buildFragment({
    election: hex.encode(election.id),
    page,
    [type]: code,
    lang: getLanguage(),
  });
  const text = isLocalCopy() ? code : location.origin + location.pathname + fragment;
  const { data, size } = useMemo(() => encode(text, { border: 4 }), [text]);
  const path = data
    .flatMap((row, y) => row.map((isDark, x) => (isDark ? `M${x} ${y}h1v1h-1z` : "")))
    .join("");
  return (
    <svg
      class="qr-code"
      viewBox={`0 0 ${size} ${size}`}
      role="img"
      aria-label={getText("qrCode", { name: getText(name) })}
    >
      <path d={path} />
    </svg>
  );
}
