package example.queue;

import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;

/** The entry point, which META-INF/services names. */
public final class QueueFactory implements ApplicationFactory {
  @Override
  public Application createApplication(ApplicationConfiguration configuration) {
    return new QueueApplication(configuration);
  }

  @Override
  public void checkConfiguration(
      ApplicationConfiguration current, ApplicationConfiguration proposed) {
    proposed
        .settings()
        .forEach(
            (name, value) -> {
              if (!name.equals(BusinessDay.CUT_OFF_SETTING) || !BusinessDay.isValidCutOff(value)) {
                throw new IllegalArgumentException(
                    "setting " + name + " is " + value + ", expected only cut_off=HH:MM in UTC");
              }
            });
  }
}
