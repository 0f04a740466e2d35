/** The part of the page with the forms that casting does not need. */
export { CheckSection } from "./check-section";
export { OpeningSection } from "./opening-section";
export { SetupScreen } from "./setup-screen";
