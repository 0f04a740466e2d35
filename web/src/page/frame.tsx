import type { ComponentChildren } from "preact";
import { hex } from "../protocol/encoding";
import type { Election } from "../protocol/manifest";
import { CodeValue } from "./components/layout";
import { buildFragment } from "./location";
import {
  getLanguage,
  getLanguageName,
  getText,
  listLanguages,
  localizeHelpline,
  localizeText,
} from "./text";

const NAVIGATION_PAGES = ["vote", "check", "watch"] as const;

interface FrameProperties {
  election?: Election;
  page: string;
  onLanguageChange(language: string): void;
  children: ComponentChildren;
}

/** The header, navigation and footer of every screen. */
export function Frame({ election, page, onLanguageChange, children }: FrameProperties) {
  const helpline = election?.manifest.presentation?.helpline;
  return (
    <>
      <header>
        <div class="masthead">
          <div class="container">
            <p class="service-name">{getText("service")}</p>
            <select
              aria-label={getText("language")}
              value={getLanguage()}
              onChange={(event) => onLanguageChange(event.currentTarget.value)}
            >
              {listLanguages().map((tag) => (
                <option key={tag} value={tag} lang={tag}>
                  {getLanguageName(tag)}
                </option>
              ))}
            </select>
            {election && <p class="election-title" {...localizeText(election.manifest.title)} />}
          </div>
        </div>
        {election && (
          <nav>
            <div class="container">
              {NAVIGATION_PAGES.map((target) => (
                <a
                  key={target}
                  href={buildFragment({ page: target })}
                  aria-current={target === page ? "page" : undefined}
                  onClick={(event) => target === page && event.preventDefault()}
                >
                  {getText(`navigation.${target}`)}
                </a>
              ))}
            </div>
          </nav>
        )}
        {election?.manifest.rehearsal && (
          <div class="banner warning">
            <p class="container">{getText("rehearsal")}</p>
          </div>
        )}
      </header>
      <main class="container">
        <div class={page === "watch" ? undefined : "column"}>{children}</div>
      </main>
      <footer>
        <div class="container">
          {helpline && (
            <p class="helpline">
              <strong>{getText("helpline")}</strong> <span {...localizeHelpline(helpline)} />
            </p>
          )}
          <p>{getText("footer")}</p>
          {election && (
            <>
              <p>
                {getText("footer.office", {
                  names: election.manifest.registrars.map(({ name }) => name).join(", "),
                })}
              </p>
              <CodeValue label="electionId" value={hex.encode(election.id)} />
            </>
          )}
        </div>
      </footer>
    </>
  );
}
